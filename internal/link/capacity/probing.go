package capacity

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// minProbeSamples are the fewest that a line is fitted to.
	minProbeSamples = 3
	// minProbeGain builds a queue of 50 ms in a probe of the shortest duration if the link is saturated.
	minProbeGain = 1.125
	// maxProbeGain limits that queue to the probe's duration.
	maxProbeGain = 2.0
)

// probe is a period of sending above the estimate, with padding if there is no data.
type probe struct {
	start, end time.Duration
	// rate is for the whole link, in bytes per second. It is gain times the capacity, or the configured rate.
	rate, gain   float64
	isRepetition bool
}

// getProbeShape returns the duration and the least gain of a probe whose queue would exceed noise, in
// seconds, threefold.
func getProbeShape(noise float64, packetTime time.Duration) (time.Duration, float64) {
	sampleInterval := max(link.AckInterval, packetTime).Seconds()
	duration := max((minProbeSamples+1)*sampleInterval, 12*noise)
	slopeError := noise / duration / math.Sqrt(duration/sampleInterval/12)
	return convertSeconds(duration), max(minProbeGain, 1+3*slopeError)
}

// probeResult is what the points of a probe show.
type probeResult struct {
	// shortfall is the share by which the rate of arrival was below that of sending.
	shortfall float64
	// hasChanceLoss means that there was one run of loss more than expected, which may be an overflow or not.
	hasChanceLoss bool
	// rate passed the bottleneck, in bytes per second, with a standard deviation of rateError times itself.
	rate, rateError float64
}

// evaluateProbe fits lines to the arrival times and the delays of points, over the bytes sent. excessShare
// is the part of them that exceeded the capacity. Their loss is random unless canOverflow.
func evaluateProbe(points []point, noise, excessShare float64, canOverflow bool) (result probeResult, isValid bool) {
	if len(points) < minProbeSamples {
		return probeResult{}, false
	}
	var meanTotal float64
	for _, item := range points {
		meanTotal += item.sentTotal / float64(len(points))
	}
	var squareSum, arrivalSum, delaySum float64
	for _, item := range points {
		offset := item.sentTotal - meanTotal
		squareSum += offset * offset
		arrivalSum += offset * (item.arrivalTime - points[0].arrivalTime)
		delaySum += offset * (item.delay - points[0].delay)
	}
	// Jitter can compress the arrivals, but the probe proves no more than it sent.
	arrivalSum -= min(delaySum, 0)
	result.rate = squareSum / arrivalSum
	result.rateError = (noise + timeResolution/2) * math.Sqrt(squareSum) / arrivalSum
	counts, loss := sumCounts(points), points[0].loss
	// An overflow drops the excess over the capacity in many runs. Fewer than half as many are random.
	excessRuns := float64(counts.runCount) - loss.runRate*float64(counts.packetCount)
	crossedShare := 1.0
	if canOverflow && excessRuns >= excessShare*float64(counts.packetCount)/2 {
		crossedShare = loss.getCrossedShare(counts)
		result.rateError = math.Hypot(result.rateError,
			math.Sqrt(float64(counts.lostCount))/float64(counts.packetCount))
		result.hasChanceLoss = excessRuns <= 1
	}
	result.rate *= crossedShare
	result.shortfall = 1 - crossedShare*(1-max(delaySum, 0)/arrivalSum)
	return result, arrivalSum > 0
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (e *Estimator) becomeProbing(now time.Duration) {
	duration, minGain := getProbeShape(e.history.noise, e.GetSendingTime(e.packetSize))
	capacity, gain := e.getLinkCapacity(), max(e.probe.gain, minGain)
	e.state = Probing
	e.probe = probe{
		start: now, end: now + duration, rate: min(gain*capacity, e.ceiling), gain: gain,
		isRepetition: e.probe.isRepetition,
	}
	e.probeEnd = e.probe.end
	// The pause drains the queue of the usual result: that the link is no faster than before.
	e.resumeTime = e.probe.end + convertSeconds(duration.Seconds()*(min(minGain, e.probe.rate/capacity)-1))
}

func (e *Estimator) isProbePacket(sendTime time.Duration) bool {
	return e.state == Probing && sendTime >= e.probe.start && sendTime < e.probe.end
}

// finishProbe runs at the first sample after the probe.
func (e *Estimator) finishProbe(now time.Duration) {
	finished := e.probe
	points := e.history.points[e.history.findPoint(finished.start):e.history.findPoint(finished.end)]
	e.state, e.probe = Steady, probe{start: now + probePause}
	excessShare := max(1-e.getLinkCapacity()/finished.rate, 1-1/minProbeGain)
	result, isValid := evaluateProbe(points, e.history.noise, excessShare, e.canOverflow(points, finished.rate))
	if !isValid {
		e.drainStandingQueue(now)
		e.probe = probe{start: now, gain: finished.gain}
		return
	}
	result.rate /= e.share
	hasCarried := result.shortfall < excessShare/3
	isFaster := getMeanDelay(points) < e.settledMinDelay.Seconds()
	e.settledMinDelay = e.minDelay.GetValue()
	switch {
	case !hasCarried && isFaster && !finished.isRepetition:
		// A faster link takes less time for each packet. Jitter has imitated a queue, which a larger gain rules out.
		e.probe = probe{start: now, gain: raiseGain(finished.gain), isRepetition: true}
	case !hasCarried && result.hasChanceLoss && !finished.isRepetition:
		e.probe = probe{start: now, gain: finished.gain, isRepetition: true}
	case !hasCarried:
		e.mergeRate(result.rate, result.rateError)
		e.drainStandingQueue(now)
		// The probe's own pause has drained the queue of the least gain.
		duration := (finished.end - finished.start).Seconds()
		excess := duration*(finished.rate/e.rate-1) - (e.resumeTime - finished.end).Seconds()
		if excess > minQueueDelay {
			queueDelay := points[len(points)-1].delay - e.minDelay.GetValue().Seconds()
			e.resumeTime = max(e.resumeTime, now+convertSeconds(min(excess, queueDelay)))
		}
	case finished.rate == e.ceiling:
		e.rate = math.Inf(1)
	default:
		e.rate, e.rateError = max(e.rate, min(result.rate, finished.rate)), max(result.rateError, minMargin)
		e.probe = probe{start: now, gain: raiseGain(finished.gain)}
	}
}

// raiseGain triples the excess over the capacity.
func raiseGain(gain float64) float64 { return min(3*gain-2, maxProbeGain) }

func getMeanDelay(points []point) (delay float64) {
	for _, item := range points {
		delay += item.delay / float64(len(points))
	}
	return delay
}

// canOverflow reports whether the queue of any of points, at rate, was near the size that the link is known to hold.
func (e *Estimator) canOverflow(points []point, rate float64) bool {
	return slices.ContainsFunc(points, func(item point) bool {
		return (item.delay-e.minDelay.GetValue().Seconds())*rate+link.MaxMTU >= e.queueSize/2
	})
}

// drainStandingQueue pauses for the queue that preceded the probe, which an estimate just above the link's rate
// leaves. A longer route looks the same until minDelay has followed it, so the pause is limited.
func (e *Estimator) drainStandingQueue(now time.Duration) {
	delay := math.Inf(1)
	for _, item := range e.history.points[max(len(e.history.points)-3*partCount, 0):] {
		delay = min(delay, item.delay)
	}
	if delay -= e.minDelay.GetValue().Seconds() + 2*e.history.noise; delay > minQueueDelay/2 {
		e.resumeTime = now + min(convertSeconds(delay), link.AckInterval)
	}
}

// mergeRate averages a measurement with the estimate, weighted by their variances. One that they cannot
// explain means that the rate has changed, and replaces the estimate.
func (e *Estimator) mergeRate(rate, rateError float64) {
	variance, measuredVariance := e.rateError*e.rateError+rateDrift*rateDrift, rateError*rateError
	if math.Abs(rate/e.rate-1) > 3*math.Sqrt(variance+measuredVariance) {
		e.rate, e.rateError = max(rate, minRate), rateError
		return
	}
	weight := variance / (variance + measuredVariance)
	e.rate, e.rateError = max(e.rate+weight*(rate-e.rate), minRate), math.Sqrt(variance*(1-weight))
}
