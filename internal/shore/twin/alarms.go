package twin

import (
	"bytes"
	"errors"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// alarmHost implements alarm.Host.
type alarmHost struct {
	ingester *ingester
	// changed collects the devices whose rules have changed.
	changed []*deviceState
}

func (h *alarmHost) ListDevices() (devices []alarm.DeviceInfo) {
	for _, device := range h.ingester.devices {
		if info := device.describeForAlarms(); info.Schema != nil {
			devices = append(devices, info)
		}
	}
	return devices
}

func (h *alarmHost) GetStreams(device string) alarm.Streams {
	return alarmStreams{h.ingester.deviceByName[device]}
}

// alarmStreams implements alarm.Streams.
type alarmStreams struct{ device *deviceState }

func (s alarmStreams) GetLiveValue(channelIndex int) alarm.LiveValue {
	source, column := s.device.locateStream(channelIndex)
	value, rows := &source.values[column], s.device.getLaneRows(s.device.info.Schema.Channels[channelIndex].Priority)
	live := alarm.LiveValue{
		Sample:   alarm.Sample{TimeMs: value.AsOfMs, Value: value.Value, Bound: value.Bound, Quality: value.Quality},
		OriginMs: value.OriginMs, IsShed: source.Shed, End: rows.GetEnd(),
	}
	for _, candidate := range s.device.segments {
		if source == &s.device.lanes[candidate.span.Priority] && s.device.isLive(candidate) {
			live.TimestampScope = candidate.span.TimestampScope
			live.HasTimestampScope = live.End.Lineage == 0 || candidate.boot.SharesBoot(live.End)
		}
	}
	return live
}

func (s alarmStreams) ListManualGuards(channel string) []float64 { return s.device.guards[channel] }

func (h *alarmHost) SetAlarms(name string, alarms *alarm.Device) {
	device := h.ingester.deviceByName[name]
	device.alarms = alarms
	h.changed = append(h.changed, device)
}

func (h *alarmHost) RunParallel(count int, task func(index int)) {
	h.ingester.runParallel(count, len(h.ingester.workers), func(_ *worker, index int) { task(index) })
}

// describeForAlarms has no Schema unless the device is in service.
func (d *deviceState) describeForAlarms() alarm.DeviceInfo {
	if d.info == nil || d.isRemoved {
		return alarm.DeviceInfo{Name: d.name}
	}
	return alarm.DeviceInfo{
		Name:   d.name,
		Schema: d.info.Schema,
		Start: position.Position{
			Lineage:   d.owner.lineage,
			BootCount: d.owner.BootCount,
			Index:     d.ledger.GetListStart(),
		},
	}
}

// bindAlarms follows a change of the device's channel list, or its removal from the plan or return. sendsControls is
// false if the caller sends the device its guards anyway.
func (i *ingester) bindAlarms(device *deviceState, sendsControls bool) {
	host := alarmHost{ingester: i}
	i.alarms.BindDevices(&host, []alarm.DeviceInfo{device.describeForAlarms()}, i.timeMs)
	if sendsControls {
		i.sendAllControls(host.changed)
	}
}

// bindFormerLane gives alarms to the channels of an earlier channel list, if message is a backfill keyframe. It reports
// whether the device has encoded that without their guards, which it then sends to the device.
func (i *ingester) bindFormerLane(device *deviceState, message *protocol.Message) (lacksGuards bool) {
	if message.Sequence != 0 || device.findSegment(message.Segment) != nil {
		return false
	}
	header, _, err := protocol.ParseSegmentHeader(message.Payload)
	sender, channels := device.findRegistration(message.Segment.Incarnation), i.schemas[header.SchemaHash]
	if err != nil || !header.Backfill || sender == nil || channels == nil || channels == device.info.Schema {
		return false
	}
	host := alarmHost{ingester: i}
	lacksGuards = i.alarms.AddRetiredPoints(&host, device.describeForAlarms(), &alarm.FormerLane{
		Channels: channels.Lanes[header.Priority].Channels,
		Boot:     device.locateBoot(sender, &header),
		Settled:  device.getSettled(),
	}, i.timeMs)
	i.sendAllControls(host.changed)
	return lacksGuards
}

// awaitedRows holds alarm.Frame.PendingRows and UnexpectedRows.
type awaitedRows struct{ pending, unexpected position.Range }

// findAwaitedRows describes the next frame of source, which the ledger does not have yet.
func (d *deviceState) findAwaitedRows(source *segment, parameters *schema.Parameters) awaitedRows {
	if d.alarms == nil || !source.span.IsBackfill {
		return awaitedRows{}
	}
	lane, rows := d.getLaneRows(source.span.Priority), source.locateRows(parameters)
	return awaitedRows{lane.FindPending(rows), lane.FindUnexpected(rows)}
}

// hasOtherCopy reports whether another copy of the owner's disk has registered.
func (d *deviceState) hasOtherCopy() bool {
	if d.legacy != nil {
		return d.owner.lineage > 1 && d.legacy.lineages.GetLastSharedCount(d.owner.lineage) > 0
	}
	return d.owner.lineage > 1 && d.ledger.HasOtherCopy()
}

// evaluateAlarms passes w.rows, the frame that payload has decoded to, to the device's alarms. It precedes
// applyLiveRows, which removes late samples.
func (w *worker) evaluateAlarms(
	device *deviceState, source *segment, payload []byte, parameters *schema.Parameters, awaited awaitedRows,
) {
	span := &source.span
	frame := alarm.Frame{
		Schema: span.Schema, Priority: span.Priority, Rows: &w.rows, Parameters: parameters,
		TimestampScope: span.TimestampScope, Positions: w.positions, Ledger: device.getLaneRows(span.Priority),
		IsLive: device.isLive(source), TimeMs: w.ingester.timeMs, PendingRows: awaited.pending,
	}
	if frame.IsLive {
		frame.Schema = device.info.Schema
	}
	if device.hasOtherCopy() {
		frame.SenderStart = device.owner.getStart()
	}
	if span.IsBackfill {
		// decodeFrame has split the same payload without an error.
		frame.Tags, _, _ = span.SplitPayload(payload)
		if 0 < source.boot.Lineage && source.boot.Lineage < frame.SenderStart.Lineage &&
			device.isOwner(source.incarnation) {
			frame.UnexpectedRows = awaited.unexpected
		} else if w.ingester.alarms.HasVersion(6) {
			frame.ReturnedRows = awaited.unexpected
		}
	}
	device.alarms.AddFrame(&frame)
}

// lacksGuards reports whether w.rows, a frame of source, is backfill that the device must send again with its guards.
func (w *worker) lacksGuards(device *deviceState, source *segment, parameters *schema.Parameters) bool {
	span := &source.span
	if device.alarms == nil || !span.IsBackfill || !device.isOwner(source.incarnation) {
		return false
	}
	frame := alarm.Frame{Schema: span.Schema, Priority: span.Priority, Rows: &w.rows, Parameters: parameters}
	return device.alarms.LacksGuards(&frame, func(channelIndex int) []float64 {
		return device.selectSentGuards(nil, channelIndex)
	})
}

// settleAlarms follows a checkpoint: the device has nothing left to send before end.
func (i *ingester) settleAlarms(device *deviceState, end position.Position) {
	if device.alarms == nil {
		return
	}
	device.alarms.AddCheckpoint(end, func(rows position.Range) bool {
		for priority := range schema.Priority(schema.PriorityCount) {
			if device.getLaneRows(priority).HasLost(rows) {
				return true
			}
		}
		return false
	})
	i.alarms.CollectEvents(device.alarms)
	if device.alarms.HasExpiredPoints() {
		i.bindAlarms(device, true)
	}
	if device.alarms.TakeDirectiveRequest() {
		i.sendControls(device)
	}
}

// applySpoolEnd tells the alarms which rows follow the edits of their rules.
func (i *ingester) applySpoolEnd(device *deviceState, incarnation uint64, stated *protocol.SpoolEnd) {
	if device.alarms != nil && device.isOwner(incarnation) {
		device.alarms.AddSpoolEnd(device.locateRow(&device.owner, stated.End), min(stated.TimeMs, i.timeMs))
	}
}

// advanceAlarms follows the entry's frames.
func (i *ingester) advanceAlarms() {
	if i.alarms.IsIdle() {
		return
	}
	var outdated []*deviceState
	for _, device := range i.entry.touched {
		i.alarms.CollectEvents(device.alarms)
		if device.alarms.TakeDirectiveRequest() {
			outdated = append(outdated, device)
			if device.alarms.HasExcludedPoints() {
				i.bindAlarms(device, false)
			}
		}
	}
	if len(outdated) > 0 {
		i.sendAllControls(outdated)
	}
	i.alarms.Advance(i.timeMs)
}

func (c *controller) activateAlarmEpisodes() {
	host := alarmHost{ingester: c.ingester}
	c.alarms.ActivateEpisodes(&host, c.timeMs)
	c.sendAllControls(host.changed)
}

func (c *controller) executeAlarmCommand(command *alarm.Command) Result {
	host := alarmHost{ingester: c.ingester}
	removesExpiredPoints := command.Action == alarm.Acknowledge && c.alarms.HasVersion(5)
	count, err := c.alarms.Execute(&host, command, c.timeMs)
	c.sendAllControls(host.changed)
	for _, device := range c.devices {
		if removesExpiredPoints && device.alarms.HasExpiredPoints() {
			c.bindAlarms(device, true)
		}
	}
	switch {
	case errors.Is(err, alarm.ErrNotFound):
		return newFailure(NotFound, "%v", err)
	case errors.Is(err, alarm.ErrLimit):
		return newFailure(Exhausted, "%v", err)
	case err != nil:
		return newFailure(Invalid, "%v", err)
	}
	return Result{StreamCount: uint32(count)}
}

// captureAlarms returns the parts of the alarms' state.
func (s *Site) captureAlarms() [][]byte {
	parts := make([][]byte, 1+s.alarms.GetDeviceCount())
	parts[0] = s.alarms.AppendSiteState(nil)
	s.ingester.runParallel(len(parts)-1, len(s.ingester.workers), func(w *worker, index int) {
		w.buffer = s.alarms.AppendDeviceState(w.buffer[:0], index)
		parts[1+index] = bytes.Clone(w.buffer)
	})
	return parts
}

// readAlarms reads a snapshot's alarms. It follows the devices.
func (s *state) readAlarms(reader *wire.Reader) {
	s.alarms = alarm.ReadEngine(reader, func(name string) *schema.Schema {
		if device := s.deviceByName[name]; device != nil {
			return device.describeForAlarms().Schema
		}
		return nil
	})
	for _, device := range s.devices {
		if device.info != nil {
			device.alarms = s.alarms.GetDevice(device.name)
		}
	}
}

func (p *publisher) publishAlarms(source *state) {
	p.alarmView.Store(source.alarms.Publish(source.timeMs))
}

// GetAlarms returns the rules and alarms as of the last applied entry. It takes no lock.
func (p *publisher) GetAlarms() *alarm.View { return p.alarmView.Load() }

// ListOpenAlarmSummaries returns what alarm.Engine.ListOpenSummaries does. It delays Apply, and is for checkers.
func (q *querier) ListOpenAlarmSummaries() []alarm.Event {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return q.alarms.ListOpenSummaries()
}

// FindInheritedAlarmUnit returns what alarm.Engine.FindInheritedUnit does.
func (q *querier) FindInheritedAlarmUnit(definition *alarmrule.Compiled) string {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return q.alarms.FindInheritedUnit(definition)
}
