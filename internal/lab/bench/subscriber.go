package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/check"
)

// ageCheckInterval is the time between a subscriber's checks of one device's locally aged values. A fleet has ten
// times the subscribers, and wider devices.
const ageCheckInterval, fleetAgeCheckInterval = 100 * time.Millisecond, time.Second

// subscriber checks every sample that one subscription receives of some of a site's devices.
type subscriber struct {
	*run
	// index counts the site's earlier subscribers.
	index         int
	deviceIndexes []int
	// observer checks the updates, and heldObserver the values that the subscription holds.
	observer, heldObserver *check.Client
	ageCheckCount          int
	// streams maps a client.Device's Index and channel to the checker's stream. It is nil for a
	// device that is not in the workload.
	streams [][]check.Stream
}

// addObservers selects the subscriber's devices, and returns the patterns for them.
func (s *subscriber) addObservers() (patterns []string) {
	s.deviceIndexes, patterns = s.selectDevices(s.index)
	s.observer = s.checker.AddPartialSubscriber(fmt.Sprint("subscriber ", s.index), s.deviceIndexes)
	s.heldObserver = s.checker.AddReader(fmt.Sprint("the held values of subscriber ", s.index))
	s.ageCheckCount = rand.IntN(len(s.table.devices))
	return patterns
}

// selectDevices returns the devices that a subscriber follows, and the patterns for them.
// Subscriber 0 follows all. The others' devices are random, so no two share a selection.
func (r *run) selectDevices(subscriberIndex int) (deviceIndexes []int, patterns []string) {
	deviceIndexes = rand.New(rand.NewPCG(r.options.Workload.Seed, uint64(subscriberIndex))).Perm(len(r.table.devices))
	count := r.options.DevicesPerSubscriber
	if subscriberIndex == 0 || count <= 0 || count >= len(deviceIndexes) {
		slices.Sort(deviceIndexes)
		return deviceIndexes, []string{r.table.formatStream("*", "*")}
	}
	for _, index := range deviceIndexes[:count] {
		patterns = append(patterns, r.table.formatStream(r.table.devices[index].Name, "*"))
	}
	return deviceIndexes[:count], patterns
}

// findStreams returns the checker's stream for each of the device's channels, or nil.
func (r *run) findStreams(device *client.Device) []check.Stream {
	streams := make([]check.Stream, len(device.Channels))
	for index, channel := range device.Channels {
		var isKnown bool
		streams[index], isKnown = r.table.findChannel(device.Name, channel.Name)
		if !isKnown {
			return nil
		}
	}
	return streams
}

func (s *subscriber) handleUpdate(update *client.Update, now time.Time) error {
	if err := s.truth.catchUp(now); err != nil {
		return err
	}
	s.observer.SampleLag(now.UnixMilli())
	if update.Missed != nil {
		s.missedCount.Add(1)
	}
	if update.Snapshot {
		s.observer.ResetAnnouncements()
	}
	for _, device := range update.Devices {
		s.streams = append(s.streams, make([][]check.Stream, max(0, device.Index+1-len(s.streams)))...)
		s.streams[device.Index] = s.findStreams(device)
	}
	for _, announcement := range update.Announcements {
		s.observeAnnouncement(announcement)
	}
	for index := range update.Rows {
		s.observeRow(&update.Rows[index], update.Snapshot)
	}
	return nil
}

func convertAnnouncement(deviceIndex int, announcement *apiv1.Announcement) check.Announcement {
	kind := announcement.GetKind()
	return check.Announcement{
		Device: deviceIndex, Priority: priorities[announcement.GetPriority()], Level: uint8(announcement.GetNewLevel()),
		EffectiveMs: announcement.GetEffectiveTime().AsTime().UnixMilli(),
		KeepsLevel: kind != apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_WIDEN &&
			kind != apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_NARROW,
	}
}

func (s *subscriber) observeAnnouncement(announcement *apiv1.Announcement) {
	deviceIndex, isKnown := s.table.deviceIndexes[announcement.GetDevice()]
	if !isKnown {
		return
	}
	effectiveMs := announcement.GetEffectiveTime().AsTime().UnixMilli()
	converted := convertAnnouncement(deviceIndex, announcement)
	s.observer.ObserveAnnouncement(converted)
	switch announcement.GetKind() {
	case apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_SHED:
		s.observer.ObserveShedding(converted, true)
	case apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_RESUME:
		s.observer.ObserveShedding(converted, false)
	case apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_DECIMATION_START:
		s.observer.ObserveDecimation(converted, true)
	case apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_DECIMATION_END:
		s.observer.ObserveDecimation(converted, false)
	}
	for _, change := range announcement.GetChanges() {
		stream, _ := s.table.findChannel(announcement.GetDevice(), change.GetChannel())
		if announcement.GetKind() == apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_LEASE_START {
			s.observer.ObserveLease(stream, change.GetNewBound(), effectiveMs)
		} else if announcement.GetKind() == apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_LEASE_END {
			s.observer.ObserveLease(stream, 0, effectiveMs)
		}
	}
}

func (s *subscriber) observeRow(row *client.Row, isSnapshot bool) {
	streams := s.streams[row.Device.Index]
	if streams == nil || s.isFromEarlierRun(row.AsOfMs) {
		return
	}
	for index := range row.Len() {
		received := row.At(index)
		stream := streams[received.Channel]
		sample := check.Sample{
			AsOfMs: row.AsOfMs, Value: received.Number, Bound: received.Bound, Quality: received.Quality,
			IsHeld: received.IsHeld, IsDecimated: row.IsDecimated(), FollowsInterruption: row.FollowsInterruption(),
		}
		if isSnapshot {
			s.observer.ObserveValue(stream, sample)
		} else {
			s.observer.ObserveUpdate(stream, sample)
		}
		if s.index == 0 && s.protection != nil {
			s.protection.observeLiveSample(stream, &sample)
		}
	}
}

// checkAges reads the values that subscription holds of the next device, as a job would.
func (s *subscriber) checkAges(subscription *client.Subscription) error {
	s.ageCheckCount++
	deviceIndex := s.deviceIndexes[s.ageCheckCount%len(s.deviceIndexes)]
	for channel := range s.table.devices[deviceIndex].Channels {
		stream := check.Stream{Device: deviceIndex, Channel: channel}
		value, isHeld := subscription.FindValue(s.table.getName(stream))
		now := time.Now()
		if !isHeld || s.isFromEarlierRun(value.AsOf.UnixMilli()) {
			continue
		}
		if err := s.truth.catchUp(now); err != nil {
			return err
		}
		s.heldObserver.ObserveHeldValue(stream, check.Sample{
			AsOfMs: value.AsOf.UnixMilli(), Value: value.Number, Bound: value.Bound, Quality: value.Quality,
			IsHeld: value.IsHeld,
		})
		s.heldObserver.CheckAge(stream, value.GetAge().Milliseconds(), value.IsStale(), now.UnixMilli())
	}
	return nil
}
