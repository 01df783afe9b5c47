package subscription

import (
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/packed"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	// A message takes no further batch once it holds maxMessageSize bytes of rows, or
	// maxUnpackedStreamCount values.
	maxMessageSize         = 512 << 10
	maxUnpackedStreamCount = 10_000
)

// sampleFeed is the feed of Subscribe.
type sampleFeed struct {
	site         *Site
	isPacked     bool
	encoder      *rowEncoder
	isLayoutSent map[uint32]bool

	// The next message. Its samples are in rows if isPacked is set, and otherwise in values.
	message *apiv1.SubscribeResponse
	rows    []byte
	values  []live.StreamValue
}

// NewSampleFeed returns the feed of a Subscribe call on the streams of t.
func NewSampleFeed(local *Site, t *selection.Target, isPacked bool) Feed[apiv1.SubscribeResponse] {
	return &sampleFeed{
		site: local, isPacked: isPacked, encoder: local.acquireEncoder(t.Patterns),
		message: &apiv1.SubscribeResponse{}, rows: packed.AppendPrefix(nil), isLayoutSent: map[uint32]bool{},
	}
}

// resume needs no state: the log position determines what the subscriber holds.
func (f *sampleFeed) resume(_ *cursor, isHeld bool) bool { return isHeld }

func (f *sampleFeed) close() { f.site.releaseEncoder(f.encoder) }

func (f *sampleFeed) dependsOnTimers() bool { return false }

// checkLag never fails, because each sample comes with its age.
func (f *sampleFeed) checkLag(_, _ int64) error { return nil }

func (f *sampleFeed) addSnapshot(state *live.Snapshot) error {
	if !f.isPacked && len(state.Values) > maxUnpackedStreamCount {
		return apierror.New(connect.CodeInvalidArgument,
			"the patterns select %d streams of site %q; without packed the limit is %d",
			len(state.Values), f.site.Name, maxUnpackedStreamCount)
	}
	f.encoder.mutex.Lock()
	defer f.encoder.mutex.Unlock()
	for index := range state.Announcements {
		f.addAnnouncement(&state.Announcements[index])
	}
	if !f.isPacked {
		for value := range state.IterateValues() {
			f.values = append(f.values, value)
		}
		return nil
	}
	f.rows = f.site.PackSnapshot(f.message, f.rows, state)
	// The snapshot numbered its own layouts, which may have replaced the encoder's.
	clear(f.isLayoutSent)
	return nil
}

func (f *sampleFeed) addAnnouncement(announcement *twin.Announcement) {
	p := f.encoder.Project(announcement.Device)
	if len(p.Columns[announcement.Priority]) == 0 {
		return
	}
	channels := p.Channels
	if f.isPacked && (announcement.Kind == twin.Widen || announcement.Kind == twin.Narrow) {
		// One decision can change every stream's bound, and a packed subscriber has the layouts.
		channels = nil
	}
	f.message.Announcements = append(f.message.Announcements, convert.Announcement(f.site.Name, announcement, channels))
}

func (f *sampleFeed) hasSamples() bool { return len(f.rows) > packed.PrefixSize || len(f.values) > 0 }

func (f *sampleFeed) addBatches(batches []*twin.Batch) (count int, hasChanges bool, err error) {
	f.encoder.mutex.Lock()
	defer f.encoder.mutex.Unlock()
	for _, batch := range batches {
		// A message's devices and announcements precede all of its samples, so they must not
		// join the samples of an earlier batch. Its expired streams and limits follow all of its samples.
		mustLead := len(batch.Devices)+len(batch.Announcements) > 0
		if (mustLead && f.hasSamples()) || f.hasTrailer() || len(f.rows) >= maxMessageSize ||
			len(f.values)+len(f.message.Announcements) >= maxUnpackedStreamCount {
			break
		}
		f.addBatch(batch)
		count++
	}
	changeCount := len(f.message.Devices) + len(f.message.Announcements)
	return count, f.hasSamples() || f.hasTrailer() || changeCount > 0, nil
}

func (f *sampleFeed) hasTrailer() bool {
	return len(f.message.ExpiredStreams)+len(f.message.StaleLimits) > 0
}

// addExpiredStreams names the selected streams whose values the subscriber must stop ageing after batch.
func (f *sampleFeed) addExpiredStreams(batch *twin.Batch) {
	addStream := func(device *twin.Device, channel int) {
		f.message.ExpiredStreams = append(f.message.ExpiredStreams,
			pattern.JoinStream(f.site.Name, device.Name, device.Schema.Channels[channel].Name))
	}
	for _, value := range batch.Expired {
		if _, isSelected := slices.BinarySearch(f.encoder.Project(value.Device).Channels, value.Channel); isSelected {
			addStream(value.Device, value.Channel)
		}
	}
	if len(batch.Replaced) == 0 {
		return
	}
	// Backfill has contradicted these values, which no limit makes fresh.
	contradicted := slices.Sorted(slices.Values(f.message.ExpiredStreams))
	defer func() {
		f.message.StaleLimits = slices.DeleteFunc(f.message.StaleLimits, func(limit *apiv1.StaleLimit) bool {
			_, isContradicted := slices.BinarySearch(contradicted, limit.Stream)
			return isContradicted
		})
	}()
	lanesByDevice := map[string][schema.PriorityCount]*twin.LaneValues{}
	for index, lane := range batch.Restated {
		lanes := lanesByDevice[lane.Device.Name]
		lanes[lane.Priority] = &batch.Restated[index]
		lanesByDevice[lane.Device.Name] = lanes
	}
	for _, old := range batch.Replaced {
		lanes, isListed := lanesByDevice[old.Name]
		channels := f.encoder.Project(old).Channels
		if !isListed || len(channels) == 0 {
			continue
		}
		device := lanes[schema.High].Device
		for _, channel := range channels {
			index, found := device.Schema.FindChannel(old.Schema.Channels[channel].Name)
			var value *twin.Value
			if found {
				value = &lanes[device.Schema.Channels[index].Priority].Values[device.Schema.LaneIndexes[index]]
			}
			if !found || value.OriginMs == clock.UnknownOriginMs ||
				!f.isPacked && f.addStaleLimit(device, index, &old.Schema.Channels[channel], value) {
				addStream(old, channel)
			}
		}
		if f.isPacked && len(f.encoder.Project(device).Channels) == 0 {
			f.message.RemovedDevices = append(f.message.RemovedDevices, old.Name)
		}
	}
}

// addStaleLimit tells an unpacked subscriber, which has no layouts, how a channel of device differs from old. It
// reports whether a subscriber that ignores this would keep value fresh for too long.
func (f *sampleFeed) addStaleLimit(device *twin.Device, channel int, old *schema.Channel, value *twin.Value) bool {
	next, limits := &device.Schema.Channels[channel], f.site.Twin.GetConfig().LagLimits
	stream, limit := pattern.JoinStream(f.site.Name, device.Name, next.Name), next.StaleAfter(limits)
	if (limit != old.StaleAfter(limits) || next.Priority != old.Priority) && !value.Shed {
		f.message.StaleLimits = append(f.message.StaleLimits, &apiv1.StaleLimit{
			Stream: stream, StaleAfter: durationpb.New(limit), Priority: convert.Priority(next.Priority),
		})
	}
	return limit < old.StaleAfter(limits)
}

func (f *sampleFeed) addBatch(batch *twin.Batch) {
	f.addExpiredStreams(batch)
	for _, device := range batch.Devices {
		if p := f.encoder.Project(device); f.isPacked && len(p.Channels) > 0 {
			f.site.DescribeDevice(f.message, f.isLayoutSent, selection.Member{Device: device, Projection: p})
		}
	}
	for index := range batch.Announcements {
		f.addAnnouncement(&batch.Announcements[index])
	}
	if f.isPacked {
		f.rows = f.encoder.appendBatch(f.rows, batch)
		return
	}
	for update := range batch.Updates.All() {
		for _, value := range iterateSamples(batch, &update, f.encoder.Project(update.Device)) {
			f.values = append(f.values, value)
		}
	}
}

func (f *sampleFeed) flush(progress *apiv1.Progress) (*apiv1.SubscribeResponse, []byte) {
	message := f.message
	message.Progress = progress
	if len(f.rows) > packed.PrefixSize {
		// The message is sent before the next one is collected, so they can share the buffer.
		message.Rows = f.rows
	}
	builder := live.ValueBuilder{Site: f.site.Site, NowMs: progress.ClusterTimeMs}
	for index := range f.values {
		message.Values = append(message.Values, builder.Build(&f.values[index]))
	}
	f.message = &apiv1.SubscribeResponse{}
	f.rows = f.rows[:packed.PrefixSize]
	f.values = f.values[:0]
	if progress.Snapshot {
		// Later messages are usually far smaller.
		f.rows, f.values = packed.AppendPrefix(nil), nil
	}
	return message, nil
}
