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
	bursts             burstDetector
	trial              trial
	// adoptedRate is the other gateway's estimate for the link while this one is a standby, and otherwise 0.
	adoptedRate float64
	quality     linkQuality
}

// baseRoundTripWindow outlasts the queue of a fade or a probe.
const baseRoundTripWindow = 3 * time.Second

// commitTime is what the commit and the timers of both ends add to the way of a payload.
const commitTime = 7 * link.PollInterval

// getCapacity returns this gateway's share of the link's estimated capacity, in bytes per second.
func (u *uplink) getCapacity() float64 { return u.estimator.GetCapacity() }

// getLossRate returns the share of packets that the link loses when it is not saturated.
func (u *uplink) getLossRate() float64 { return u.estimator.GetLossRate() }

// maxPacketTime limits a new packet on a slow link. A repair takes the time of three packets, which shortens
// High's frame interval. Below 220 kbps the extra frames would cost more than the extra headers do.
const maxPacketTime = 55 * time.Millisecond

// getPacketSize returns the bytes up to which new blocks fill a packet.
func (u *uplink) getPacketSize() int {
	size := link.MaxMTU * maxPacketTime.Seconds() / u.estimator.GetSendingTime(link.MaxMTU).Seconds()
	return min(max(int(size)-link.PacketOverhead, link.BasePacketSize), u.mtu.confirmedSize)
}

// getOneWayTime returns the delay of a full packet in one direction. The mean of a uniform jitter is 1.7
// standard deviations above its minimum.
func (u *uplink) getOneWayTime() time.Duration {
	return u.baseRoundTrip.GetValue()/2 + u.estimator.GetSendingTime(u.getPacketSize()+link.PacketOverhead) +
		17*u.estimator.GetJitter()/10
}

// getTransitTime returns the time from the sending of a block until it is committed, without loss.
func (u *uplink) getTransitTime() time.Duration {
	return u.getOneWayTime() + u.estimator.GetProbeDelay() + commitTime
}

// getRepairRoundTime returns the time from a lost transmission to the next: the rest of the burst, the
// way of the next packet, and the acknowledgement that shows the gap. That is usually sent at once, so half of
// an interval covers it and the wait for the pacer.
func (u *uplink) getRepairRoundTime() time.Duration {
	return u.estimator.GetBurstTime() + 2*u.getOneWayTime() + link.AckInterval/2
}

// getRepairTime returns the time from the sending of a High block that is lost until its repair is committed,
// with the copies that must be timely.
func (u *uplink) getRepairTime() time.Duration {
	repairTime := u.getRepairRoundTime() + u.getTransitTime()
	if copyCount := u.getTimelyCopyCount(); copyCount > 0 {
		repairTime += time.Duration(copyCount) * u.getCopySpacing(copyCount)
	}
	return repairTime
}

// getPayloadRate returns the part of getCapacity that is left for chunks in full packets, after headers,
// empty packets, reports and the repairs that the measured loss needs. A lost acknowledgement causes a repair too, so
// every loss is charged as one of High, with the timely copies.
func (u *uplink) getPayloadRate() float64 {
	const controlRate = 200
	size := float64(u.getPacketSize())
	efficiency := (size - 3 - 2*blockOverhead) / (size + link.PacketOverhead)
	repairShare := u.getLossRate() * float64(1+u.getTimelyCopyCount())
	return max(u.getCapacity()*efficiency/(1+repairShare)-controlRate, 0)
}
