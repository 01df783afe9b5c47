package twin

import (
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
	// RefusedClaimants counts incarnations that were refused because their name was in use.
	RefusedClaimants uint64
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
	Index  uint64
	TimeMs int64
	Counters
	// LocalRepairs counts the divergences that this process repaired from its own Store.
	LocalRepairs             uint64
	DeviceCount, StreamCount int
	// WidenedLanes and ShedLanes count lanes by priority.
	WidenedLanes, ShedLanes [schema.PriorityCount]int
	// DecoderCount is the number of segments with a decoder in memory.
	DecoderCount int
	// HorizonMs is the time before which history is beyond retention, or 0 if none is.
	HorizonMs int64
	// Gateways is ordered by name.
	Gateways []Gateway
	// Refusals holds the newest refusal of each device name within the last hour, ordered by name.
	Refusals []Refusal
}

// Refusal reports a registration that the twin refused.
type Refusal struct {
	Device, Reason string
	TimeMs         int64
}

// LaneStatus is the state that a lane's newest live frame announced.
type LaneStatus struct {
	Level uint8
	Shed  bool
}

// Guard is one guard threshold of one stream.
type Guard struct {
	Stream
	Threshold float64
	// Applied means that the device encoded its newest live frame with the threshold, or that
	// the channel is exact and needs no guard.
	Applied bool
}

// LeaseState is the stage of a Lease.
type LeaseState uint8

const (
	// LeaseActive means that the lease is granted and has not ended.
	LeaseActive LeaseState = iota
	// LeaseExpired means that its duration has passed.
	LeaseExpired
	// LeaseReleased means that a client ended it.
	LeaseReleased
	// LeaseRevoked means that the link no longer had room for it.
	LeaseRevoked
)

func (s LeaseState) String() string {
	return [...]string{"active", "expired", "released", "revoked"}[s]
}

// Lease is a precision lease. An ended lease stays listed for a few minutes.
type Lease struct {
	ID      string
	Streams []Stream
	Bound   float64
	// ExpiryMs is the cluster time at which the lease ends or ended.
	ExpiryMs int64
	State    LeaseState
}
