package link

import "time"

// deliverySample describes the newest packet of an acknowledgement.
type deliverySample struct {
	sendTime  time.Duration
	sentTotal int64
	// queueDelay is the packet's delay in excess of the path's minimum.
	queueDelay time.Duration
	// receivedBytes and lostBytes count the path's packets since its previous sample.
	receivedBytes, lostBytes int
}

const (
	// congestionDelay is the queueing delay, beyond the typical one, that means a saturated link.
	congestionDelay = 50 * time.Millisecond
	// minSaturation is how long the link must stay saturated before its delivery rate counts.
	minSaturation = 250 * time.Millisecond
	// minCollapse replaces it if less than half of the sending rate passes, which jitter cannot imitate.
	minCollapse = 80 * time.Millisecond
	// A queue must grow by minQueueGrowth, or drop so that less than overflowShare passes. A constant
	// delay may be a longer route; after steadyQueueTimeout it is drained without lowering the estimate.
	minQueueGrowth     = 20 * time.Millisecond
	overflowShare      = 0.7
	steadyQueueTimeout = 1500 * time.Millisecond
	// Up to lossBurstSize lost bytes are taken for a random burst if they are a small share, or if
	// the queue is below shortQueueDelay and so unlikely to be full.
	shortQueueDelay = 250 * time.Millisecond
	lossBurstSize   = 10 * MaxPacketSize
	// backoffFactor keeps the estimate below a measured rate, so that no queue builds again.
	backoffFactor = 0.96
	maxDrainTime  = 600 * time.Millisecond
	// minCapacity, in bytes per second, keeps acknowledgements coming.
	minCapacity = 4000
	// lossMemory is the number of bytes over which the loss rate is averaged: about 1000 packets.
	lossMemory = 1.5e6

	probeDuration = 300 * time.Millisecond
	probePause    = time.Second
	// The gain of a probe starts at minProbeGain and is squared by each success.
	minProbeGain = 1.25
	maxProbeGain = 2.0
)

// capacityEstimator finds the link's rate from queueing delay. Loss alone never lowers it: random
// loss is no sign of congestion. While a queue stands the link is saturated, so its delivery rate is
// its capacity. Below the configured rate, short probes at a higher rate look for recovery.
// Rates are in bytes per second and describe the whole link, of which this gateway has share.
type capacityEstimator struct {
	ceiling, capacity, share float64
	// typicalDelay, delayDeviation and lossRate describe the link without a queue.
	typicalDelay, delayDeviation time.Duration
	lossRate                     float64
	previousDelay                time.Duration
	// lossBasis is the number of bytes that lossRate averages, up to lossMemory.
	lossBasis      float64
	latestSendTime time.Duration

	// saturation is the first of the consecutive samples that met a queue, with the later ones' bytes.
	saturation  *deliverySample
	hasMeasured bool
	// Nothing is sent before resumeTime, so that the link's queue drains.
	resumeTime time.Duration

	// A probe is sent from probeStart for probeDuration. probeRate is 0 once it is evaluated.
	probeStart           time.Duration
	probeRate, probeGain float64
	// probeSample is the latest sample that was sent during the probe, and probeBaseDelay the
	// queueing delay before it.
	probeSample    deliverySample
	probeBaseDelay time.Duration
}

func newCapacityEstimator(ceiling float64) capacityEstimator {
	e := capacityEstimator{ceiling: ceiling, capacity: ceiling, share: 1, probeGain: minProbeGain}
	// On a slow link the sending time of the first full packets would otherwise count as a queue.
	e.typicalDelay = e.getPacketTime()
	return e
}

func (e *capacityEstimator) isProbing(now time.Duration) bool {
	return e.probeRate > 0 && now-e.probeStart < probeDuration
}

// getPacketTime returns how long the link takes to send a full packet.
func (e *capacityEstimator) getPacketTime() time.Duration {
	return time.Duration(MaxPacketSize / e.capacity * float64(time.Second))
}

// getPacingRate returns the rate at which this gateway may send now.
func (e *capacityEstimator) getPacingRate(now time.Duration) float64 {
	switch {
	case now < e.resumeTime:
		return 0
	case e.isProbing(now):
		return e.probeRate * e.share
	case e.probeRate > 0 && now-e.probeStart < 2*probeDuration:
		// This removes the queue that the smallest probe builds if the link has not recovered.
		return e.capacity * (2 - minProbeGain) * e.share
	}
	return e.capacity * e.share
}

func (e *capacityEstimator) startProbeIfDue(now time.Duration) {
	if e.capacity < e.ceiling && e.probeRate == 0 && e.saturation == nil && now >= e.probeStart {
		e.probeStart, e.probeRate = now, min(e.capacity*e.probeGain, e.ceiling)
	}
}

// suspend discards measurements in progress and the samples of all packets sent so far.
func (e *capacityEstimator) suspend(now time.Duration) {
	e.saturation, e.probeRate, e.probeStart, e.latestSendTime = nil, 0, now+probePause, now
}

func (e *capacityEstimator) setCapacity(capacity float64) {
	e.capacity = min(max(capacity, minCapacity), e.ceiling)
}

// addSample takes a sample when sentTotal bytes have been sent.
func (e *capacityEstimator) addSample(now time.Duration, sample deliverySample, sentTotal int64) {
	// The bytes count even if another path has already reported a later packet.
	if first := e.saturation; first != nil && sample.sendTime > first.sendTime {
		first.receivedBytes += sample.receivedBytes
		first.lostBytes += sample.lostBytes
	}
	if sample.sendTime <= e.latestSendTime {
		return
	}
	e.latestSendTime = sample.sendTime
	switch {
	case sample.sendTime < e.probeStart:
		e.probeBaseDelay = min(sample.queueDelay, e.typicalDelay)
	case e.isProbing(sample.sendTime):
		e.probeSample = sample
	case e.probeRate > 0:
		e.evaluateProbe(now)
	}
	if sample.queueDelay > e.typicalDelay+2*e.delayDeviation+congestionDelay {
		e.measureSaturation(now, sample, sentTotal)
		return
	}
	e.saturation = nil
	if e.probeRate == 0 || sample.sendTime < e.probeStart {
		e.updateBaseline(sample)
	}
}

// updateBaseline must not learn a slowly growing queue as normal, which would hide every later one.
// So the deviation is that between consecutive samples, and typicalDelay is at most what jitter and
// the sending of one packet explain.
func (e *capacityEstimator) updateBaseline(sample deliverySample) {
	const weight = 64
	e.delayDeviation += (min((sample.queueDelay-e.previousDelay).Abs(), congestionDelay) - e.delayDeviation) / weight
	e.typicalDelay = min(e.typicalDelay+(sample.queueDelay-e.typicalDelay)/weight, 2*e.delayDeviation+e.getPacketTime())
	e.previousDelay = sample.queueDelay
	total := float64(sample.receivedBytes + sample.lostBytes)
	e.lossBasis = max(min(e.lossBasis+total, lossMemory), lossMemory/8, total)
	e.lossRate += (float64(sample.lostBytes) - total*e.lossRate) / e.lossBasis
}

// evaluateProbe derives the capacity from the queue that the probe had built by its last sample.
func (e *capacityEstimator) evaluateProbe(now time.Duration) {
	probeRate, elapsed := e.probeRate, e.probeSample.sendTime-e.probeStart
	// Without a late sample, the probe is repeated.
	if e.probeRate = 0; elapsed < probeDuration/2 {
		return
	}
	queueDelay := max(e.probeSample.queueDelay-e.probeBaseDelay, 0)
	e.capacity = max(e.capacity, backoffFactor*probeRate*elapsed.Seconds()/(elapsed+queueDelay).Seconds())
	if queueDelay > 2*e.delayDeviation+PollInterval {
		e.probeStart, e.probeGain = now+probePause, minProbeGain
	} else if e.probeGain = min(e.probeGain*e.probeGain, maxProbeGain); probeRate == e.ceiling {
		e.capacity = e.ceiling
	}
}

// measureSaturation sets the capacity to the delivery rate since the queue appeared. The first
// measurement also stops sending until the queue has drained, and later ones refine it.
func (e *capacityEstimator) measureSaturation(now time.Duration, sample deliverySample, sentTotal int64) {
	first := e.saturation
	if first == nil || e.hasMeasured && sample.sendTime >= e.resumeTime {
		sample.receivedBytes, sample.lostBytes = 0, 0
		e.saturation, e.hasMeasured = &sample, false
		return
	}
	span := sample.sendTime + sample.queueDelay - first.sendTime - first.queueDelay
	isCollapse := span >= minCollapse && sample.queueDelay-first.queueDelay > span/2+2*e.delayDeviation
	if span < minSaturation && !isCollapse || first.receivedBytes == 0 {
		return
	}
	deliveredShare := e.getDeliveredShare(first, sample.queueDelay)
	isGrowing := sample.queueDelay-first.queueDelay > minQueueGrowth+2*e.delayDeviation
	if !e.hasMeasured && !isGrowing && deliveredShare > overflowShare {
		if span > steadyQueueTimeout {
			e.saturation, e.resumeTime = nil, now+min(sample.queueDelay, maxDrainTime)
			e.latestSendTime = e.resumeTime
		}
		return
	}
	rate := float64(sample.sentTotal-first.sentTotal) * deliveredShare / span.Seconds()
	if e.hasMeasured {
		rate = e.limitRefinement(rate, span)
	}
	e.setCapacity(rate / e.share * backoffFactor)
	e.probeRate, e.probeStart, e.probeGain = 0, now+probePause, minProbeGain
	if e.hasMeasured {
		return
	}
	sentSince := time.Duration(float64(sentTotal-sample.sentTotal) / rate * float64(time.Second))
	queueNow := sample.queueDelay + sentSince - (now - sample.sendTime)
	e.hasMeasured, e.resumeTime = true, now+min(max(queueNow, 0), maxDrainTime)
}

// limitRefinement bounds a later measurement of one saturation. rate counts the sent bytes that are
// not known to be lost, and each path reports an overflow at another time. So only received bytes can
// raise the estimate. Loss cannot lower it, because it may be a random burst.
func (e *capacityEstimator) limitRefinement(rate float64, span time.Duration) float64 {
	previousRate := e.capacity * e.share / backoffFactor
	if e.saturation.lostBytes > 0 {
		rate = max(rate, previousRate)
	}
	return min(rate, max(float64(e.saturation.receivedBytes)/(1-e.lossRate)/span.Seconds(), previousRate))
}

// getDeliveredShare returns the share of the counted bytes that crossed the bottleneck. Random loss
// did; loss at its full queue did not.
func (e *capacityEstimator) getDeliveredShare(counts *deliverySample, queueDelay time.Duration) float64 {
	total := float64(counts.receivedBytes + counts.lostBytes)
	if counts.lostBytes <= lossBurstSize && (queueDelay < shortQueueDelay || counts.lostBytes < counts.receivedBytes/2) {
		return 1
	}
	return min(float64(counts.receivedBytes)/total/(1-e.lossRate), 1)
}
