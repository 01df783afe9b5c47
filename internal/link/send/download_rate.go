package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// maxDownloadShare leaves half of the downlink to acknowledgements and to errors of its estimate.
	maxDownloadShare = 0.5
	// initialDownloadShare builds no queue on a downlink that is up to 16 times slower than the uplink.
	initialDownloadShare = maxDownloadShare / 8
	// standbyDownloadShare of the link's configured rate replaces the capacity at a gateway without devices.
	standbyDownloadShare = 0.25
	// minDownlinkRate, 100 kbps, is assumed of a downlink whose uplink has as much.
	minDownlinkRate = 100 * bytesPerKilobit
	// minDownloadRate is one part per second.
	minDownloadRate = link.BaseMTU
	// downloadMeasureTime holds three acknowledgements.
	downloadMeasureTime = 3 * link.AckInterval
	// downloadMeasureBytes makes one part more or less an error of under a quarter.
	downloadMeasureBytes = 5 * link.BaseMTU
	// These raise a rate until the downlink saturates. An object is not urgent, and the queue of a larger overshoot
	// would often drop a directive.
	feedRateStep, objectRateStep = 2, 1.5
	// limitedRateStep changes a rate that has saturated the downlink. One step too many for a second
	// builds a queue of maxDownlinkQueueDelay.
	limitedRateStep = 1.05
	// maxDownlinkQueueDelay is what downloads may add to the delay of an acknowledgement.
	maxDownlinkQueueDelay = link.AckInterval / 2
)

// downloadRate chooses the rate of downloads. Only the uplink's capacity is known, and the downlink may be
// slower. So the rate grows until it is maxDownloadShare of the uplink or the downlink saturates. Then it
// follows the queue in small steps, and starts again once the downloads are idle.
type downloadRate struct {
	// share is the rate's part of the uplink's capacity. isLimited means that it has saturated the downlink.
	share     float64
	isLimited bool
	// A measurement covers downloadMeasureTime and downloadMeasureBytes from startTime, when a new rate has taken
	// effect.
	startTime     time.Duration
	receivedBytes int
	// hasPart covers the wait for startTime too.
	hasPart bool
	// delayedAckCount of the measurement's ackCount acknowledgements met a queue.
	ackCount, delayedAckCount int
}

func (r *downloadRate) recordAck(now, queueDelay time.Duration) {
	if now < r.startTime {
		return
	}
	r.ackCount++
	if queueDelay > maxDownlinkQueueDelay {
		r.delayedAckCount++
	}
}

func (r *downloadRate) recordPart(now time.Duration, size int) {
	r.hasPart = true
	if now >= r.startTime {
		r.receivedBytes += size + link.PacketOverhead
	}
}

// update returns the rate in bytes per second. capacity is the uplink's.
func (r *downloadRate) update(now, roundTrip time.Duration, capacity, rateStep float64) float64 {
	elapsed := now - r.startTime
	if elapsed >= downloadMeasureTime && elapsed.Seconds()*r.getRate(capacity) >= downloadMeasureBytes {
		receivedShare := float64(r.receivedBytes) / elapsed.Seconds() / capacity
		next := downloadRate{share: r.share, isLimited: r.isLimited, startTime: now + roundTrip}
		hasQueue := r.ackCount > 0 && r.delayedAckCount == r.ackCount
		switch {
		case !r.hasPart:
			next.share = min(max(initialDownloadShare, minDownlinkRate*maxDownloadShare/capacity), maxDownloadShare)
			next.isLimited = false
		case hasQueue && receivedShare < r.share*3/4 && !r.isLimited:
			// Jitter delays acknowledgements too, but it leaves the rate of arrival as it is. The downlink
			// carried a quarter of this rate before, so less than that is a pause of either end.
			next.share, next.isLimited = max(receivedShare, r.share/4)*maxDownloadShare, true
		case !r.isLimited:
			next.share = min(rateStep*r.share, maxDownloadShare)
		case hasQueue:
			next.share = r.share / limitedRateStep
		case r.delayedAckCount == 0:
			next.share = min(r.share*limitedRateStep, maxDownloadShare)
		}
		*r = next
	}
	return r.getRate(capacity)
}

func (r *downloadRate) getRate(capacity float64) float64 {
	return max(r.share*capacity, minDownloadRate)
}
