package send

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
)

const (
	// A link's declared least delay is tested against the least round trip within one to two leastRoundTripWindows, of
	// at least minRoundTripCount measurements. A queue delays few of them.
	leastRoundTripWindow = 10 * time.Minute
	minRoundTripCount    = 8
)

// delayEvidence holds the round trips that test LinkOptions.MinDelay.
type delayEvidence struct {
	leastRoundTrip capacity.WindowedMinimum
	roundTripCount int
}

// isMinDelayRefuted reports whether the link has been faster than declared, as it is if one direction takes another
// route.
func (u *uplink) isMinDelayRefuted() bool {
	return u.roundTripCount > 0 && u.leastRoundTrip.GetValue() < 2*u.options.MinDelay
}

// getTrustedDelay returns the time that each direction of an exchange on the link is taken to need at least.
func (u *uplink) getTrustedDelay() time.Duration {
	if u.roundTripCount < minRoundTripCount || u.isMinDelayRefuted() {
		return 0
	}
	return u.options.MinDelay - clock.GetDriftMargin(u.options.MinDelay)
}

// measureClusterTime takes an exchange that crossed the link in both directions within roundTrip.
func (u *uplink) measureClusterTime(now time.Duration, replica link.ReplicaState, roundTrip time.Duration) {
	previousDelay := u.getTrustedDelay()
	u.leastRoundTrip.Record(now, roundTrip, leastRoundTripWindow)
	u.roundTripCount++
	if u.getTrustedDelay() < previousDelay {
		u.sender.clusterClock.distrust(previousDelay)
	}
	u.sender.clusterClock.observeAck(now, replica, roundTrip, u.getTrustedDelay())
}

// clusterClock is the gateway's measurement of cluster time.
type clusterClock struct {
	isMeasured bool
	era        clock.Era
	interval   clock.Interval
}

// observeAck takes the time of an acknowledgement, which the replica read within the last roundTrip.
// Each direction took at least minDelay.
func (c *clusterClock) observeAck(now time.Duration, replica link.ReplicaState, roundTrip, minDelay time.Duration) {
	if replica.ClusterTimeMs == 0 {
		return
	}
	measured := clock.NewInterval(now, replica.ClusterTimeMs, roundTrip)
	// The replica's time is a lower bound, for which the upper one keeps a tolerance.
	measured.Lower, measured.Upper = measured.Lower+minDelay, measured.Upper-max(minDelay-clock.Tolerance, 0)
	if c.isMeasured && replica.Era == c.era {
		measured = c.interval.Intersect(measured)
	}
	*c = clusterClock{isMeasured: true, era: replica.Era, interval: measured}
}

// distrust widens the interval by a least delay that its measurements may wrongly have assumed.
func (c *clusterClock) distrust(delay time.Duration) {
	c.interval.Lower, c.interval.Upper = c.interval.Lower-delay, c.interval.Upper+delay
}

// GetAgeExcess returns by how much clients' ages exceed the true ones, if both directions have the same delay.
func (s *Sender) GetAgeExcess(now time.Duration) time.Duration {
	interval, _ := s.GetClusterTime(now)
	return (interval.Upper - interval.Lower) / 2
}

// GetClusterTime returns the bounds of cluster time at now, and its era. The interval is the zero
// value until an acknowledgement has brought a time.
func (s *Sender) GetClusterTime(now time.Duration) (clock.Interval, clock.Era) {
	if !s.clusterClock.isMeasured {
		return clock.Interval{}, 0
	}
	return s.clusterClock.interval.Extrapolate(now), s.clusterClock.era
}
