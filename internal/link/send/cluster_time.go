package send

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/link"
)

// clusterClock is the gateway's measurement of cluster time.
type clusterClock struct {
	isMeasured bool
	era        clock.Era
	interval   clock.Interval
}

// observeAck takes the time of an acknowledgement, which the replica read within the last roundTrip.
func (c *clusterClock) observeAck(now time.Duration, replica link.ReplicaState, roundTrip time.Duration) {
	if replica.ClusterTimeMs == 0 {
		return
	}
	measured := clock.NewInterval(now, replica.ClusterTimeMs, roundTrip)
	if c.isMeasured && replica.Era == c.era {
		measured = c.interval.Intersect(measured)
	}
	*c = clusterClock{isMeasured: true, era: replica.Era, interval: measured}
}

// GetClusterTime returns the bounds of cluster time at now, and its era. The interval is the zero
// value until an acknowledgement has brought a time.
func (s *Sender) GetClusterTime(now time.Duration) (clock.Interval, clock.Era) {
	if !s.clusterClock.isMeasured {
		return clock.Interval{}, 0
	}
	return s.clusterClock.interval.Extrapolate(now), s.clusterClock.era
}
