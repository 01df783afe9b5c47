package deterministic

import (
	"fmt"
	"math"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	// clientTimeout is the silence after which a client turns to the next replica.
	clientTimeout = 300 * time.Millisecond
	readInterval  = 20 * time.Millisecond
)

func (s *simulation) createClients(duration time.Duration) {
	var truths []*check.Truth
	for _, device := range s.devices {
		truths = append(truths, device.truth)
	}
	s.checker = check.New(truths, check.Options{
		StartMs: getTimeMs(s.start), EndMs: getTimeMs(s.start + duration),
		OnViolation:     s.OnViolation,
		IsDeviceOffline: truth.NewOfflineSchedule(&s.Scenario, s.Workload.Devices, getTimeMs(s.start)).IsDeviceOffline,
		WasSpoolReplaced: func(device int, fromMs, toMs int64) bool {
			return slices.ContainsFunc(s.devices[device].diskReplacedMs, func(atMs int64) bool {
				return fromMs <= atMs && atMs <= toMs
			})
		},
	})
	s.subscriber = &subscriber{simulation: s, client: s.checker.AddSubscriber("subscriber")}
	s.reader = &reader{simulation: s, client: s.checker.AddReader("reader")}
}

func getSample(value twin.Value) check.Sample {
	return check.Sample{
		AsOfMs: value.AsOfMs, Value: value.Value, Bound: value.Bound, Quality: value.Quality.GetReported(),
		IsHeld: value.Quality.IsHeld(),
	}
}

func (s *simulation) convertAnnouncement(announcement twin.Announcement) check.Announcement {
	return check.Announcement{
		Device: s.deviceIndexes[announcement.Device.Name], Priority: announcement.Priority,
		Level: announcement.NewLevel, EffectiveMs: announcement.EffectiveMs,
		KeepsLevel: announcement.Kind != twin.Widen && announcement.Kind != twin.Narrow,
	}
}

// subscriber follows every stream on one replica, and resumes on another from its log position.
type subscriber struct {
	*simulation
	client       *check.Client
	replicaIndex int
	index        uint64
	switchAt     time.Duration
	// skipCount counts the values that followed skipped readings.
	skipCount int
	// leaseStartCount is Result.LeaseStarts.
	leaseStartCount int64
	// seenRollbackCount is rollbackCount as of index. epoch is the one that it started, or 0.
	seenRollbackCount int
	epoch             protocol.Epoch
	// epochStartMs is the cluster time at which it first read from the epoch of the last rollback, and
	// epochStartTrueMs the true time.
	epochStartMs, epochStartTrueMs int64
}

func (u *subscriber) step() {
	replica := u.replicas[u.replicaIndex]
	machine := replica.getMachine()
	if machine == nil || u.now >= u.switchAt {
		u.replicaIndex, u.switchAt = (u.replicaIndex+1)%len(u.replicas), u.now+clientTimeout
		return
	}
	if replica.isPaused() {
		return
	}
	u.client.SampleLag(u.getTrueTimeMs())
	isSnapshotWithheld := replica.isOutputWithheld(machine.Twin.GetStatus().Index)
	if u.seenRollbackCount != u.rollbackCount {
		if replica.getStatus().Ready && !isSnapshotWithheld {
			u.seenRollbackCount, u.index = u.rollbackCount, 0
			u.epoch, u.epochStartMs = machine.Twin.GetEpoch(), machine.Twin.GetStatus().TimeMs
			u.epochStartTrueMs = u.getTrueTimeMs()
			u.client.ResetAnnouncements()
			machine.Twin.View(u.readSnapshot)
			u.verifyBeforeRollback(machine.Twin)
		}
		return
	}
	if u.epoch != 0 && machine.Twin.GetEpoch() != u.epoch {
		return // A replica with a disk of an earlier epoch has no quorum, so it would not answer.
	}
	batches, _, isRetained := machine.Twin.ReadBatches(u.index)
	if !isRetained && !isSnapshotWithheld {
		machine.Twin.View(u.readSnapshot)
		u.verifyBeforeRollback(machine.Twin)
	}
	for _, batch := range batches {
		if replica.isOutputWithheld(batch.Index) {
			return
		}
		u.readBatch(machine.Twin, batch)
	}
}

func (u *subscriber) readSnapshot(view *twin.View) {
	if view.Index() <= u.index {
		return
	}
	u.index, u.switchAt = view.Index(), u.now+clientTimeout
	for _, device := range view.Devices() {
		deviceIndex := u.deviceIndexes[device.Name]
		for priority := range schema.Priority(schema.PriorityCount) {
			lane := view.GetLane(device, priority)
			announcement := check.Announcement{Device: deviceIndex, Priority: priority, Level: lane.Level}
			u.client.ObserveAnnouncement(announcement)
			u.client.ObserveShedding(announcement, lane.Shed)
			u.client.ObserveDecimation(announcement, lane.Decimated)
		}
		u.restateLeases(view, device)
		for index := range device.Schema.Channels {
			stream := u.devices[deviceIndex].findStream(device.Schema, index)
			u.client.ObserveValue(stream, getSample(view.GetValue(device, index)))
		}
	}
}

func (u *subscriber) readBatch(site *twin.Site, batch *twin.Batch) {
	u.index, u.switchAt = batch.Index, u.now+clientTimeout
	for _, announcement := range batch.Announcements {
		converted := u.convertAnnouncement(announcement)
		u.client.ObserveAnnouncement(converted)
		u.observeLeases(&announcement)
		switch announcement.Kind {
		case twin.Shed, twin.Resume:
			u.client.ObserveShedding(converted, announcement.Kind == twin.Shed)
		case twin.DecimationStart, twin.DecimationEnd:
			u.client.ObserveDecimation(converted, announcement.Kind == twin.DecimationStart)
		}
	}
	for update := range batch.Updates.All() {
		deviceIndex, rows := u.deviceIndexes[update.Device.Name], &update.Rows
		for row, timeMs := range rows.Times {
			for column, channel := range update.Device.Schema.Lanes[update.Priority].Indexes {
				if cell := row*rows.Width + column; rows.Qualities[cell] != schema.Absent {
					sample := check.Sample{
						AsOfMs: timeMs, Value: rows.Values[cell], Bound: update.GetBound(row, column),
						Quality: rows.Qualities[cell].GetReported(), IsDecimated: update.Parameters.Decimated,
						IsHeld: rows.Qualities[cell].IsHeld(), FollowsInterruption: update.FollowsInterruption(),
					}
					stream := u.devices[deviceIndex].findStream(update.Device.Schema, channel)
					u.client.ObserveUpdate(stream, sample)
					if sample.FollowsInterruption {
						u.checkInterruption(stream)
					}
					// While cluster time is behind, Write gives rows timestamps between those of earlier rows.
					mayInterleave := u.devices[deviceIndex].usesOwnClock && u.clusterTime.hasLagged
					if sample.IsDecimated || update.Parameters.Skip != schema.SkipNone && !mayInterleave {
						u.checkSkip(site, stream, timeMs)
					}
				}
			}
		}
	}
}

// reader reads one device at a time and rotates over the replicas. It passes a barrier, as a plain HTTP client does,
// and between two barriers it presents its position.
type reader struct {
	*simulation
	client *check.Client
	// requestCount identifies the request in progress; the answer to an earlier one is ignored.
	requestCount int
	nextAt       time.Duration
	// isAwaitingBarrier means that a read is in progress, which a concurrent one could overtake.
	isAwaitingBarrier bool
	session           failover.Session
	// localReadCount is Result.LocalReads, of localRequestCount attempts.
	localRequestCount int
	localReadCount    int64
}

func (r *reader) step() {
	if r.now < r.nextAt {
		if !r.isAwaitingBarrier && r.now%localReadInterval == 0 {
			r.readLocally()
		}
		return
	}
	r.requestCount++
	request, askedAtMs := r.requestCount, r.getTrueTimeMs()
	replica := r.replicas[request%len(r.replicas)]
	read, sentAt := r.session.BeginRead(r.now, siteName), r.now
	r.nextAt, r.isAwaitingBarrier = r.now+clientTimeout, replica.isRunning
	if !replica.isRunning {
		r.nextAt = r.now + readInterval
		return
	}
	replica.inbox.add(r.now, func() {
		replica.driver.Barrier(replica.getNow(), siteName, func(err error) {
			if request != r.requestCount {
				return
			}
			r.nextAt, r.isAwaitingBarrier = r.now+readInterval, false
			if err == nil {
				getElapsed := func() time.Duration { return r.now - sentAt }
				r.session.FinishRead(read, r.readDevice(newLiveSite(replica), replica, askedAtMs, getElapsed))
			}
		})
	})
}

// readDevice returns the reply's positions.
func (r *reader) readDevice(
	site *live.Site, replica *replicaProcess, askedAtMs int64, getElapsed func() time.Duration,
) (positions []*apiv1.ReadPosition) {
	// Consecutive requests read one device on every replica, which exposes any that lags.
	deviceIndex := r.requestCount / (2 * len(r.replicas)) % len(r.devices)
	nowMs, isTimeValid := site.Replica.NowMs()
	if !isTimeValid {
		return nil
	}
	replicaNowMs, _ := replica.driver.NowMs(replica.getNow())
	if leadMs := replicaNowMs - r.getTrueTimeMs(); r.Stress && leadMs > maxClusterTimeLeadMs+r.getMaxClockLeadMs() {
		replica.require(fmt.Errorf("cluster time is %d ms ahead", leadMs))
	}
	site.View(func(view *twin.View) {
		if replica.isOutputWithheld(view.Index()) {
			return
		}
		positions = r.listPositions(site, live.GetPosition(view), getElapsed)
		device, isKnown := view.FindDevice(r.devices[deviceIndex].name)
		listed := r.devices[deviceIndex].schema
		if isKnown {
			listed = device.Schema
		}
		for index, channel := range listed.Channels {
			var value twin.Value
			if isKnown {
				value = view.GetValue(device, index)
			}
			stream := r.devices[deviceIndex].findStream(listed, index)
			age := clock.GetAge(nowMs, value.OriginMs)
			r.client.ObserveValue(stream, getSample(value))
			isStale := replica.getMachine().Twin.GetConfig().IsStale(&channel, &value, nowMs)
			r.client.CheckAge(stream, age.Milliseconds(), isStale, askedAtMs)
			if channel.Priority == schema.High && r.devices[deviceIndex].isUndisturbedSince(askedAtMs) {
				r.client.CheckHighLag(stream, askedAtMs)
			}
		}
	})
	r.verifyBeforeRollback(replica.getMachine().Twin)
	return positions
}

// findNewestSite returns the twin that has applied the most, or nil.
func (s *simulation) findNewestSite() (newest *twin.Site) {
	for _, replica := range s.replicas {
		if machine := replica.getMachine(); machine != nil &&
			(newest == nil || machine.Twin.GetStatus().Index > newest.GetStatus().Index) {
			newest = machine.Twin
		}
	}
	return newest
}

func (s *simulation) logAnnouncements(site *twin.Site) error {
	announcements, err := s.listAnnouncements(site)
	for _, announcement := range announcements {
		s.checker.LogAnnouncement(s.convertAnnouncement(announcement))
		s.surge.ObserveAnnouncement(announcement.TimeMs, announcement.OldLevel, announcement.NewLevel)
	}
	return err
}

// listAnnouncements returns the log of site, after the entries that it had before they expired.
func (s *simulation) listAnnouncements(site *twin.Site) ([]twin.Announcement, error) {
	horizonMs := site.GetStatus().HorizonMs
	announcements := slices.DeleteFunc(slices.Clone(s.copiedAnnouncements),
		func(announcement twin.Announcement) bool { return announcement.TimeMs >= horizonMs })
	err := site.ListAnnouncements(twin.AnnouncementQuery{ToMs: math.MaxInt64},
		func(announcement twin.Announcement) bool {
			announcements = append(announcements, announcement)
			return true
		})
	return announcements, err
}

// copyAnnouncements keeps the leader's log for the check of P5, if a short retention can end it during the run.
func (r *replicaProcess) copyAnnouncements(site *twin.Site, isReadyLeader bool) {
	const interval = 50 * time.Millisecond
	if r.Retention != 0 && isReadyLeader && r.announcementTicker.isDue(r.now, interval) {
		announcements, err := r.listAnnouncements(site)
		r.copiedAnnouncements = announcements
		r.require(err)
	}
}
