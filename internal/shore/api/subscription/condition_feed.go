package subscription

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/condition"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// maxConditionStreamCount limits one site's streams in a WatchCondition, and so its cursor's size.
const maxConditionStreamCount = 10_000

// A watch is unavailable while its newest entry is older than maxLagMs, or while a result's value has been stale for
// maxOverdueMs, which covers the wait for the next entry and its commit.
const maxLagMs, maxOverdueMs = 1000, 300

// conditionFeed is the feed of WatchCondition. Its streams' events are a function of the log alone:
// staleness is judged at each entry's time, not on a clock. The cursor holds its whole state, so
// any replica continues with exactly the events that this one would have sent. After each entry that
// state equals a snapshot's, so later events do not depend on where a watch started.
type conditionFeed struct {
	site      *Site
	condition *condition.Condition
	selector  *selection.Selector
	units     condition.UnitCheck
	plannedDevices

	// devices is indexed by device ID, with nil for a device that is replaced or not selected.
	devices []*watchedDevice
	// earliestMs is at most the deadline of every stream that is not stale.
	earliestMs int64
	events     []conditionEvent
}

// NewConditionFeed returns the feed of a WatchCondition call for c on the streams of t.
func NewConditionFeed(site *Site, t *selection.Target, c *condition.Condition) Feed[apiv1.WatchConditionResponse] {
	return &conditionFeed{site: site, condition: c, selector: selection.NewSelector(t.Patterns)}
}

type watchedDevice struct {
	selection.Member
	// streams has one element per selected channel.
	streams []watchedStream
}

type watchedStream struct {
	verdict live.Verdict
	// deadlineMs is the cluster time from which the stream is stale, unless it is already.
	deadlineMs int64
}

type conditionEvent struct {
	// missingResult, if not nil, is the result for a stream that no channel list has, and is the only field.
	missingResult *apiv1.ConditionResult
	verdict       live.Verdict
	// value has the Quality Absent if no sample caused the event.
	value live.StreamValue
}

func (d *watchedDevice) newEmptyValue(position int) live.StreamValue {
	return live.StreamValue{Device: d.Device, Channel: &d.Schema.Channels[d.Channels[position]]}
}

func (f *conditionFeed) close() {}

// watchDevice starts with all of device's streams stale. It returns nil if none is selected.
func (f *conditionFeed) watchDevice(device *twin.Device) *watchedDevice {
	p := f.selector.Project(device)
	if len(p.Channels) == 0 {
		return nil
	}
	for _, channel := range p.Channels {
		f.units.Add(f.condition, device.Schema.Channels[channel].Unit)
	}
	f.devices = append(f.devices, make([]*watchedDevice, max(int(device.ID)+1-len(f.devices), 0))...)
	f.devices[device.ID] = &watchedDevice{
		selection.Member{Device: device, Projection: p}, make([]watchedStream, len(p.Channels)),
	}
	return f.devices[device.ID]
}

func (f *conditionFeed) addSnapshot(state *live.Snapshot) error {
	if len(state.Values) > maxConditionStreamCount {
		return apierror.New(connect.CodeInvalidArgument,
			"the condition selects %d streams of site %q; the limit for WatchCondition is %d",
			len(state.Values), f.site.Name, maxConditionStreamCount)
	}
	f.devices = nil
	for index, values := range state.IterateMembers() {
		device := f.watchDevice(state.Members[index].Device)
		for position := range values {
			value := device.newEmptyValue(position)
			value.Value = values[position]
			guards := state.Guards[live.GuardKey{DeviceID: device.ID, Channel: device.Channels[position]}]
			f.evaluateSample(&device.streams[position], &value, guards, state.TimeMs)
			f.events = append(f.events, conditionEvent{verdict: device.streams[position].verdict, value: value})
		}
	}
	for _, stream := range state.FormerStreams {
		f.events = append(f.events, conditionEvent{missingResult: live.NewRemovedResult(stream)})
	}
	f.plannedDevices = plannedDevices{}
	for _, stream := range state.UnregisteredStreams {
		f.unregistered = append(f.unregistered, strings.Split(stream, "/")[1])
		f.events = append(f.events, conditionEvent{missingResult: live.VerdictStale.NewResult(stream, nil)})
	}
	slices.Sort(f.unregistered)
	return f.checkUnits()
}

// evaluateSample updates stream and reports whether its verdict changed.
func (f *conditionFeed) evaluateSample(
	stream *watchedStream, value *live.StreamValue, guards []float64, timeMs int64,
) bool {
	previous := stream.verdict
	*stream = watchedStream{
		f.site.EvaluateWatchedValue(f.condition, value, guards, timeMs),
		f.site.Twin.GetConfig().GetDeadlineMs(value.Channel, &value.Value),
	}
	if stream.verdict == live.VerdictOtherUnit {
		stream.deadlineMs = math.MaxInt64
	}
	if stream.verdict != live.VerdictStale {
		f.earliestMs = min(f.earliestMs, stream.deadlineMs)
	}
	return stream.verdict != previous
}

func (f *conditionFeed) markStale(device *watchedDevice, position int) {
	if stream := &device.streams[position]; stream.verdict != live.VerdictStale &&
		stream.verdict != live.VerdictOtherUnit {
		stream.verdict = live.VerdictStale
		f.events = append(f.events, conditionEvent{verdict: live.VerdictStale, value: device.newEmptyValue(position)})
	}
}

func (f *conditionFeed) addBatches(batches []*twin.Batch) (count int, hasChanges bool, err error) {
	for ; count < len(batches) && len(f.events) < maxConditionStreamCount; count++ {
		f.addBatch(batches[count])
	}
	return count, len(f.events) > 0, f.checkUnits()
}

func (f *conditionFeed) checkUnits() error {
	if f.units.Err != nil {
		return connect.NewError(connect.CodeInvalidArgument, f.units.Err)
	}
	return nil
}

func (f *conditionFeed) addBatch(batch *twin.Batch) {
	f.expireStreams(batch.TimeMs)
	// A device's last frames can share an entry with its replacement, so that waits until an update
	// proves it to be earlier. IDs ascend in log order.
	newDevices := batch.Devices
	replaceThrough := func(id uint32) {
		for ; len(newDevices) > 0 && newDevices[0].ID <= id; newDevices = newDevices[1:] {
			f.replaceDevice(newDevices[0], batch.TimeMs)
		}
	}
	for update := range batch.Updates.All() {
		replaceThrough(update.Device.ID)
		if device := f.findDevice(update.Device.ID); device != nil {
			f.addUpdate(device, batch, &update)
		}
	}
	replaceThrough(math.MaxUint32)
	for _, lane := range batch.Restated {
		if device := f.findDevice(lane.Device.ID); device != nil {
			f.addLaneValues(device, lane, batch.TimeMs)
		}
	}
}

func (f *conditionFeed) findDevice(id uint32) *watchedDevice {
	if int(id) >= len(f.devices) {
		return nil
	}
	return f.devices[id]
}

func (f *conditionFeed) expireStreams(timeMs int64) {
	if timeMs < f.earliestMs {
		return
	}
	f.earliestMs = math.MaxInt64
	for _, device := range f.devices {
		for position := 0; device != nil && position < len(device.streams); position++ {
			if stream := &device.streams[position]; timeMs >= stream.deadlineMs {
				f.markStale(device, position)
			} else if stream.verdict != live.VerdictStale {
				f.earliestMs = min(f.earliestMs, stream.deadlineMs)
			}
		}
	}
}

func (f *conditionFeed) dependsOnTimers() bool { return true }

// checkLag keeps a result from outlasting its value. Only an entry can turn it stale, so the watch ends instead.
func (f *conditionFeed) checkLag(entryMs, nowMs int64) error {
	isOverdue := func(stream watchedStream) bool {
		return stream.verdict != live.VerdictStale && stream.deadlineMs <= nowMs-maxOverdueMs
	}
	if nowMs-entryMs > maxLagMs || f.earliestMs <= nowMs-maxOverdueMs &&
		slices.ContainsFunc(f.devices, func(device *watchedDevice) bool {
			return device != nil && slices.ContainsFunc(device.streams, isOverdue)
		}) {
		return apierror.New(connect.CodeUnavailable, "site %q: commits lag by %d ms, so the results are out of date",
			f.site.Name, nowMs-entryMs)
	}
	return nil
}

// replaceDevice handles a new device or a new channel list. Streams keep their state by channel
// name, as their values do. One that is added is reported stale, and one that is gone as removed.
func (f *conditionFeed) replaceDevice(device *twin.Device, timeMs int64) {
	f.markRegistered(device)
	kept := map[string]watchedStream{}
	if id := slices.IndexFunc(f.devices, func(old *watchedDevice) bool {
		return old != nil && old.Name == device.Name
	}); id >= 0 {
		old := f.devices[id]
		for position, channel := range old.Channels {
			name := old.Schema.Channels[channel].Name
			if _, isListed := device.Schema.FindChannel(name); isListed {
				kept[name] = old.streams[position]
			} else {
				f.events = append(f.events, conditionEvent{
					missingResult: live.NewRemovedResult(pattern.JoinStream(f.site.Name, old.Name, name)),
				})
			}
		}
		f.devices[id] = nil
	}
	watched := f.watchDevice(device)
	for position := 0; watched != nil && position < len(watched.streams); position++ {
		value := watched.newEmptyValue(position)
		stream, found := kept[value.Channel.Name]
		if !found || f.condition.AppliesTo(value.Channel.Unit) == (stream.verdict == live.VerdictOtherUnit) {
			f.evaluateSample(&stream, &value, nil, timeMs)
			f.events = append(f.events, conditionEvent{verdict: stream.verdict, value: value})
		}
		watched.streams[position] = stream
	}
}

func (f *conditionFeed) addSample(stream *watchedStream, value *live.StreamValue, guards []float64, timeMs int64) {
	if f.evaluateSample(stream, value, guards, timeMs) {
		f.events = append(f.events, conditionEvent{verdict: stream.verdict, value: *value})
	}
}

func (f *conditionFeed) addLaneValues(device *watchedDevice, lane twin.LaneValues, timeMs int64) {
	for index, position := range device.Positions[lane.Priority] {
		value := device.newEmptyValue(position)
		column := device.Columns[lane.Priority][index]
		value.Value = lane.Values[column]
		f.addSample(&device.streams[position], &value, lane.GetGuards(column), timeMs)
	}
}

func (f *conditionFeed) addUpdate(device *watchedDevice, batch *twin.Batch, update *twin.LaneUpdate) {
	// The readings that the frame follows are unknown, even if they were too few for the stream to become stale.
	var isResumed []bool
	hasSkip, omitted := update.Parameters.Skip != schema.SkipNone, update.Parameters.Omissions.Channels
	if hasSkip || len(omitted) > 0 {
		isResumed = make([]bool, len(device.streams))
	}
	for position, value := range iterateSamples(batch, update, device.Projection) {
		column := device.Schema.LaneIndexes[device.Channels[position]]
		if isOmitted := omitted.Contains(uint64(column)); (hasSkip || isOmitted) && !isResumed[position] {
			// A refused reading within the frame's rows can precede any of the channel's samples.
			isResumed[position] = !isOmitted || !update.Parameters.Rows.LacksSamples
			f.markStale(device, position)
		}
		// The last samples before shedding still count, so that no excursion is missed.
		value.Shed = false
		f.addSample(&device.streams[position], &value, update.GetGuards(column), batch.TimeMs)
	}
	if update.Parameters.Shed {
		for _, position := range device.Positions[update.Priority] {
			f.markStale(device, position)
		}
	}
}

func (f *conditionFeed) flush(progress *apiv1.Progress) (*apiv1.WatchConditionResponse, []byte) {
	f.followPlan()
	message := &apiv1.WatchConditionResponse{Progress: progress}
	builder := live.ValueBuilder{Site: f.site.Site, NowMs: progress.ClusterTimeMs}
	for _, event := range f.events {
		if event.missingResult != nil {
			message.Events = append(message.Events, event.missingResult)
			continue
		}
		var value *apiv1.Value
		if event.value.Quality != schema.Absent {
			value = builder.Build(&event.value)
		}
		message.Events = append(message.Events, event.verdict.NewResult(f.site.GetStreamName(&event.value), value))
	}
	f.events = nil
	return message, f.encodeState()
}

// encodeState writes the threshold's unit, the unregistered devices and, for each other device, its ID and each
// stream's verdict and deadline. A deadline is the difference from the previous one.
func (f *conditionFeed) encodeState() (state []byte) {
	state = wire.AppendString(state, f.units.GetUnit())
	state = binary.AppendUvarint(state, uint64(len(f.unregistered)))
	for _, name := range f.unregistered {
		state = wire.AppendString(state, name)
	}
	previousMs := int64(0)
	for id, device := range f.devices {
		if device == nil {
			continue
		}
		state = binary.AppendUvarint(state, uint64(id))
		for _, stream := range device.streams {
			state = append(state, byte(stream.verdict))
			if stream.verdict != live.VerdictStale {
				state, previousMs = binary.AppendVarint(state, stream.deadlineMs-previousMs), stream.deadlineMs
			}
		}
	}
	return state
}

// ReadCursorUnit returns the unit that a site's watch had met when it sent encoded. It is empty without one, and for a
// cursor that GroupCursors refuses.
func ReadCursorUnit(encoded []byte, requestHash uint64) string {
	parsed, err := parseCursor(encoded, requestHash)
	if err != nil {
		return ""
	}
	return wire.NewReader(parsed.state).ReadString()
}

func (f *conditionFeed) resume(previous *cursor, isHeld bool) bool {
	reader, previousMs := wire.NewReader(previous.state), int64(0)
	f.units.Add(f.condition, reader.ReadString())
	if !isHeld {
		return false
	}
	for range reader.ReadCount() {
		f.unregistered = append(f.unregistered, reader.ReadString())
	}
	deviceByID := map[uint32]*twin.Device{}
	f.site.Twin.View(func(view *twin.View) {
		for _, device := range view.Devices() {
			deviceByID[device.ID] = device
		}
	})
	// The ring is read after the view, so it has every device that the view no longer has.
	batches, _, _ := f.site.Twin.ReadBatches(previous.Index)
	for _, batch := range batches {
		for _, device := range batch.Replaced {
			deviceByID[device.ID] = device
		}
	}
	for f.earliestMs = math.MinInt64; reader.Len() > 0; {
		device := deviceByID[reader.ReadUvarint32()]
		if device == nil {
			return false
		}
		delete(deviceByID, device.ID)
		watched := f.watchDevice(device)
		for position := 0; watched != nil && position < len(watched.streams); position++ {
			stream := &watched.streams[position]
			stream.verdict = live.Verdict(
				reader.ReadUvarintMax(uint64(live.MaxVerdict)))
			if stream.verdict != live.VerdictStale {
				previousMs += reader.ReadVarint()
				stream.deadlineMs = previousMs
			}
		}
	}
	return reader.Err() == nil
}
