package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
)

// measurements holds what all paths learn about the link that they share.
type measurements struct {
	estimator *capacity.Estimator
	mtu       mtuDiscovery
	// baseRoundTrip is the least of the primary path within baseRoundTripWindow, without the packet's own sending time.
	baseRoundTrip capacity.WindowedMinimum
	// roundTripDeviation is the mean difference between consecutive round trips of a path.
	roundTripDeviation time.Duration
	disturbances       disturbances
	trial              trial
	// adoptedRate is the other gateway's estimate for the link while this one is a standby, and otherwise 0.
	adoptedRate float64
}

// baseRoundTripWindow outlasts the queue of a fade or a probe.
const baseRoundTripWindow = 3 * time.Second

// commitTime is what the commit and the timers of both ends add to the way of a payload.
const commitTime = 7 * link.PollInterval

// GetCapacity returns this gateway's share of the link's estimated capacity, in bytes per second.
func (s *Sender) GetCapacity() float64 { return s.estimator.GetCapacity() }

// IsFaded reports whether the estimated capacity is below the configured rate.
func (s *Sender) IsFaded() bool { return s.estimator.IsFaded() }

// IsHolding reports whether only Control and High are sent at present, because the link's queue may be growing.
func (s *Sender) IsHolding() bool { return s.isHolding }

// GetLossRate returns the share of packets that the link loses when it is not saturated.
func (s *Sender) GetLossRate() float64 { return s.estimator.GetLossRate() }

// maxPacketTime limits a new packet on a slow link. A repair takes the time of three packets, which shortens
// High's frame interval. Below 220 kbps the extra frames would cost more than the extra headers do.
const maxPacketTime = 55 * time.Millisecond

// GetPacketSize returns the bytes up to which new blocks fill a packet.
func (s *Sender) GetPacketSize() int {
	size := link.MaxMTU * maxPacketTime.Seconds() / s.estimator.GetSendingTime(link.MaxMTU).Seconds()
	return min(max(int(size)-link.PacketOverhead, link.BasePacketSize), s.mtu.confirmedSize)
}

// GetMTU returns the largest IP packet that is known to arrive, and whether the search for a larger one has ended.
func (s *Sender) GetMTU() (size int, isFinal bool) {
	return s.mtu.confirmedSize + link.PacketOverhead, s.mtu.state == mtuSearchComplete
}

// getOneWayTime returns the delay of a full packet in one direction. The mean of a uniform jitter is 1.7
// standard deviations above its minimum.
func (s *Sender) getOneWayTime() time.Duration {
	return s.baseRoundTrip.GetValue()/2 + s.estimator.GetSendingTime(s.GetPacketSize()+link.PacketOverhead) +
		17*s.estimator.GetJitter()/10
}

// GetTransitTime returns the time from the sending of a block until it is committed, without loss.
func (s *Sender) GetTransitTime() time.Duration {
	return s.getOneWayTime() + s.estimator.GetProbeDelay() + commitTime
}

// getRepairRoundTime returns the time from a lost transmission to the next: the rest of the burst, the
// way of the next packet, and the acknowledgement that shows the gap. That is usually sent at once, so half of
// an interval covers it and the wait for the pacer.
func (s *Sender) getRepairRoundTime() time.Duration {
	return s.estimator.GetBurstTime() + 2*s.getOneWayTime() + link.AckInterval/2
}

// GetRepairTime returns the time from the sending of a High block that is lost until its repair is committed,
// with the copies that must be timely.
func (s *Sender) GetRepairTime() time.Duration {
	repairTime := s.getRepairRoundTime() + s.GetTransitTime()
	if copyCount := s.getTimelyCopyCount(); copyCount > 0 {
		repairTime += time.Duration(copyCount) * s.getCopySpacing(copyCount)
	}
	return repairTime
}

// GetPayloadRate returns the part of GetCapacity that is left for chunks in full packets, after headers,
// empty packets, reports and the repairs that the measured loss needs. A lost acknowledgement causes a repair too, so
// every loss is charged as one of High, with the timely copies.
func (s *Sender) GetPayloadRate() float64 {
	const controlRate = 200
	size := float64(s.GetPacketSize())
	efficiency := (size - 3 - 2*blockOverhead) / (size + link.PacketOverhead)
	repairShare := s.GetLossRate() * float64(1+s.getTimelyCopyCount())
	return max(s.GetCapacity()*efficiency/(1+repairShare)-controlRate, 0)
}
