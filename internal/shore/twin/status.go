package twin

import (
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// Counters count events since the site was created. They are identical on all replicas.
type Counters struct {
	// Readings counts the samples of live segments, and Corrections those that were not suppressed.
	Readings, Corrections uint64
	// BackfillReadings counts the samples of backfill segments.
	BackfillReadings uint64
	// Frames and FrameBytes count the saved frames of all segments.
	Frames, FrameBytes uint64
	// Keyframes counts the live segments that were started.
	Keyframes uint64
	// DuplicateFrames counts frames that were saved before, and RejectedFrames those that were not saved.
	DuplicateFrames, RejectedFrames uint64
	// Divergences counts segments that ended because a frame did not decode on any replica.
	Divergences uint64
	// LateReadings and FutureReadings count the samples of live segments that entered history
	// only: those not after their stream's as-of time or in a replaced segment, and those after
	// cluster time.
	LateReadings, FutureReadings uint64
	// NameConflicts counts incarnations that were refused because their name was in use.
	NameConflicts uint64
	// MalformedMessages counts control messages and commands that could not be parsed.
	MalformedMessages uint64
	Announcements     uint64
}

// Gateway is a gateway's newest report.
type Gateway struct {
	protocol.GatewayStatus
	// ReceivedMs is the cluster time at which the report was saved.
	ReceivedMs int64
}

// Status summarizes a site.
type Status struct {
	Epoch  protocol.Epoch
	Index  uint64
	TimeMs int64
	Counters
	// LocalRepairs counts the divergences that this process repaired from its own Store.
	LocalRepairs uint64
	// ExpiredReadings counts the samples that this process saved with a time beyond retention.
	ExpiredReadings          uint64
	DeviceCount, StreamCount int
	// WidenedLanes, DecimatedLanes and ShedLanes count lanes by priority.
	WidenedLanes, DecimatedLanes, ShedLanes [schema.PriorityCount]int
	// DecoderCount is the number of segments with a decoder in memory.
	DecoderCount int
	// HorizonMs is the time before which history is beyond retention, or 0 if none is.
	HorizonMs int64
	// LastLossMs is the cluster time at which a device last reported lost readings, or 0.
	LastLossMs int64
	// Gateways is ordered by name.
	Gateways []Gateway
	// Refusals holds the newest refusal of each kind and device name within the last hour, ordered by name.
	Refusals []Refusal
}

// Refusal reports a registration that the twin refused, or readings that it does not keep.
type Refusal struct {
	Device, Reason string
	TimeMs         int64
}

// LaneStatus is the state that a lane's newest live frame announced.
type LaneStatus struct {
	Level           uint8
	Decimated, Shed bool
}

func getLaneStatus(parameters *schema.Parameters) LaneStatus {
	return LaneStatus{Level: parameters.Level, Decimated: parameters.Decimated, Shed: parameters.Shed}
}

// refusalDurationMs is how long Status reports a Refusal.
const refusalDurationMs = 3600_000

func (c *Counters) listFields() [14]*uint64 {
	return [...]*uint64{
		&c.Readings, &c.Corrections, &c.BackfillReadings, &c.Frames, &c.FrameBytes, &c.Keyframes, &c.DuplicateFrames,
		&c.RejectedFrames,
		&c.Divergences, &c.LateReadings, &c.FutureReadings, &c.NameConflicts, &c.MalformedMessages, &c.Announcements,
	}
}

func (c *Counters) add(other *Counters) {
	increments := other.listFields()
	for index, counter := range c.listFields() {
		*counter += *increments[index]
	}
}

// GetStatus returns the site's status as of the last applied entry.
func (q *querier) GetStatus() Status {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	status := Status{
		Epoch: q.epoch, Index: q.index, TimeMs: q.timeMs, Counters: q.counters, LocalRepairs: q.localRepairs,
		HorizonMs: q.retention.horizonMs, LastLossMs: q.lastLossMs, Gateways: slices.Clone(q.gateways),
	}
	for _, device := range q.devices {
		status.ExpiredReadings += device.expired.count
		if device.isRemoved {
			continue
		}
		if device.expired.count > 0 && q.timeMs-device.expired.savedMs < refusalDurationMs {
			status.Refusals = append(status.Refusals, device.expired.describe(device.name, q.retentionMs))
		}
		if device.refusal.Reason != "" && q.timeMs-device.refusal.TimeMs < refusalDurationMs {
			status.Refusals = append(status.Refusals, device.refusal)
		}
		if device.info != nil {
			status.addDevice(device)
		}
	}
	slices.SortStableFunc(status.Refusals, func(a, b Refusal) int { return strings.Compare(a.Device, b.Device) })
	return status
}

func (s *Status) addDevice(device *deviceState) {
	s.DeviceCount++
	s.StreamCount += len(device.info.Schema.Channels)
	for priority := range device.lanes {
		if device.lanes[priority].Level > 0 {
			s.WidenedLanes[priority]++
		}
		if device.lanes[priority].Decimated {
			s.DecimatedLanes[priority]++
		}
		if device.lanes[priority].Shed {
			s.ShedLanes[priority]++
		}
	}
	for _, candidate := range device.segments {
		if candidate.decoder != nil {
			s.DecoderCount++
		}
	}
}

// GetReadingCount returns Counters.Readings, and the cluster time of the last entry.
func (q *querier) GetReadingCount() (count uint64, timeMs int64) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return q.counters.Readings, q.timeMs
}
