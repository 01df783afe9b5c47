// Package capacity estimates the rate of the link from acknowledgements.
package capacity

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

// Sample describes the newest packet of an acknowledgement.
type Sample struct {
	SendTime  time.Duration
	SentTotal int64
	// QueueDelay is the packet's delay in excess of the path's minimum.
	QueueDelay time.Duration
	// ReceivedBytes and LostBytes count the path's packets since its previous sample.
	ReceivedBytes, LostBytes int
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
	lossBurstSize   = 10 * link.MaxPacketSize
	// backoffFactor keeps the estimate below a measured rate, so that no queue builds again.
	backoffFactor = 0.96
	maxDrainTime  = 600 * time.Millisecond
	// minCapacity, in bytes per second, keeps acknowledgements coming.
	minCapacity = 4000
	// lossMemory is the number of bytes over which the loss rate is averaged: about 1000 packets.
	lossMemory = 1.5e6

	ProbeDuration = 300 * time.Millisecond
	probePause    = time.Second
	// The gain of a probe starts at minProbeGain and is squared by each success.
	minProbeGain = 1.25
	maxProbeGain = 2.0
)

// Estimator finds the link's rate from queueing delay. Loss alone never lowers it: random
// loss is no sign of congestion. While a queue stands the link is saturated, so its delivery rate is
// its capacity. Below the configured rate, short probes at a higher rate look for recovery.
// Rates are in bytes per second and describe the whole link, of which this gateway has share.
type Estimator struct {
	Ceiling, Capacity, Share float64
	// typicalDelay, delayDeviation and LossRate describe the link without a queue.
	typicalDelay, delayDeviation time.Duration
	LossRate                     float64
	previousDelay                time.Duration
	// lossBasis is the number of bytes that LossRate averages, up to lossMemory.
	lossBasis      float64
	latestSendTime time.Duration

	// Saturation is the first of the consecutive samples that met a queue, with the later ones' bytes.
	Saturation  *Sample
	hasMeasured bool
	// Nothing is sent before ResumeTime, so that the link's queue drains.
	ResumeTime time.Duration

	// A probe is sent from probeStart for ProbeDuration. probeRate is 0 once it is evaluated.
	probeStart           time.Duration
	probeRate, probeGain float64
	// probeSample is the latest sample that was sent during the probe, and probeBaseDelay the
	// queueing delay before it.
	probeSample    Sample
	probeBaseDelay time.Duration
}

func NewEstimator(ceiling float64) Estimator {
	e := Estimator{Ceiling: ceiling, Capacity: ceiling, Share: 1, probeGain: minProbeGain}
	// On a slow link the sending time of the first full packets would otherwise count as a queue.
	e.typicalDelay = e.GetPacketTime()
	return e
}

func (e *Estimator) IsProbing(now time.Duration) bool {
	return e.probeRate > 0 && now-e.probeStart < ProbeDuration
}

// GetPacketTime returns how long the link takes to send a full packet.
func (e *Estimator) GetPacketTime() time.Duration {
	return time.Duration(link.MaxPacketSize / e.Capacity * float64(time.Second))
}

// GetPacingRate returns the rate at which this gateway may send now.
func (e *Estimator) GetPacingRate(now time.Duration) float64 {
	switch {
	case now < e.ResumeTime:
		return 0
	case e.IsProbing(now):
		return e.probeRate * e.Share
	case e.probeRate > 0 && now-e.probeStart < 2*ProbeDuration:
		// This removes the queue that the smallest probe builds if the link has not recovered.
		return e.Capacity * (2 - minProbeGain) * e.Share
	}
	return e.Capacity * e.Share
}

func (e *Estimator) StartProbeIfDue(now time.Duration) {
	if e.Capacity < e.Ceiling && e.probeRate == 0 && e.Saturation == nil && now >= e.probeStart {
		e.probeStart, e.probeRate = now, min(e.Capacity*e.probeGain, e.Ceiling)
	}
}

// Suspend discards measurements in progress and the samples of all packets sent so far.
func (e *Estimator) Suspend(now time.Duration) {
	e.Saturation, e.probeRate, e.probeStart, e.latestSendTime = nil, 0, now+probePause, now
}

func (e *Estimator) SetCapacity(capacity float64) {
	e.Capacity = min(max(capacity, minCapacity), e.Ceiling)
}

// AddSample takes a sample when SentTotal bytes have been sent.
func (e *Estimator) AddSample(now time.Duration, sample Sample, sentTotal int64) {
	// The bytes count even if another path has already reported a later packet.
	if first := e.Saturation; first != nil && sample.SendTime > first.SendTime {
		first.ReceivedBytes += sample.ReceivedBytes
		first.LostBytes += sample.LostBytes
	}
	if sample.SendTime <= e.latestSendTime {
		return
	}
	e.latestSendTime = sample.SendTime
	switch {
	case sample.SendTime < e.probeStart:
		e.probeBaseDelay = min(sample.QueueDelay, e.typicalDelay)
	case e.IsProbing(sample.SendTime):
		e.probeSample = sample
	case e.probeRate > 0:
		e.evaluateProbe(now)
	}
	if sample.QueueDelay > e.typicalDelay+2*e.delayDeviation+congestionDelay {
		e.measureSaturation(now, sample, sentTotal)
		return
	}
	e.Saturation = nil
	if e.probeRate == 0 || sample.SendTime < e.probeStart {
		e.updateBaseline(sample)
	}
}

// updateBaseline must not learn a slowly growing queue as normal, which would hide every later one.
// So the deviation is that between consecutive samples, and typicalDelay is at most what jitter and
// the sending of one packet explain.
func (e *Estimator) updateBaseline(sample Sample) {
	const weight = 64
	e.delayDeviation += (min((sample.QueueDelay-e.previousDelay).Abs(), congestionDelay) - e.delayDeviation) / weight
	e.typicalDelay = min(e.typicalDelay+(sample.QueueDelay-e.typicalDelay)/weight, 2*e.delayDeviation+e.GetPacketTime())
	e.previousDelay = sample.QueueDelay
	total := float64(sample.ReceivedBytes + sample.LostBytes)
	e.lossBasis = max(min(e.lossBasis+total, lossMemory), lossMemory/8, total)
	e.LossRate += (float64(sample.LostBytes) - total*e.LossRate) / e.lossBasis
}

// evaluateProbe derives the capacity from the queue that the probe had built by its last sample.
func (e *Estimator) evaluateProbe(now time.Duration) {
	probeRate, elapsed := e.probeRate, e.probeSample.SendTime-e.probeStart
	// Without a late sample, the probe is repeated.
	if e.probeRate = 0; elapsed < ProbeDuration/2 {
		return
	}
	queueDelay := max(e.probeSample.QueueDelay-e.probeBaseDelay, 0)
	e.Capacity = max(e.Capacity, backoffFactor*probeRate*elapsed.Seconds()/(elapsed+queueDelay).Seconds())
	if queueDelay > 2*e.delayDeviation+link.PollInterval {
		e.probeStart, e.probeGain = now+probePause, minProbeGain
	} else if e.probeGain = min(e.probeGain*e.probeGain, maxProbeGain); probeRate == e.Ceiling {
		e.Capacity = e.Ceiling
	}
}

// measureSaturation sets the capacity to the delivery rate since the queue appeared. The first
// measurement also stops sending until the queue has drained, and later ones refine it.
func (e *Estimator) measureSaturation(now time.Duration, sample Sample, sentTotal int64) {
	first := e.Saturation
	if first == nil || e.hasMeasured && sample.SendTime >= e.ResumeTime {
		sample.ReceivedBytes, sample.LostBytes = 0, 0
		e.Saturation, e.hasMeasured = &sample, false
		return
	}
	span := sample.SendTime + sample.QueueDelay - first.SendTime - first.QueueDelay
	isCollapse := span >= minCollapse && sample.QueueDelay-first.QueueDelay > span/2+2*e.delayDeviation
	if span < minSaturation && !isCollapse || first.ReceivedBytes == 0 {
		return
	}
	deliveredShare := e.getDeliveredShare(first, sample.QueueDelay)
	isGrowing := sample.QueueDelay-first.QueueDelay > minQueueGrowth+2*e.delayDeviation
	if !e.hasMeasured && !isGrowing && deliveredShare > overflowShare {
		if span > steadyQueueTimeout {
			e.Saturation, e.ResumeTime = nil, now+min(sample.QueueDelay, maxDrainTime)
			e.latestSendTime = e.ResumeTime
		}
		return
	}
	rate := float64(sample.SentTotal-first.SentTotal) * deliveredShare / span.Seconds()
	if e.hasMeasured {
		rate = e.limitRefinement(rate, span)
	}
	e.SetCapacity(rate / e.Share * backoffFactor)
	e.probeRate, e.probeStart, e.probeGain = 0, now+probePause, minProbeGain
	if e.hasMeasured {
		return
	}
	sentSince := time.Duration(float64(sentTotal-sample.SentTotal) / rate * float64(time.Second))
	queueNow := sample.QueueDelay + sentSince - (now - sample.SendTime)
	e.hasMeasured, e.ResumeTime = true, now+min(max(queueNow, 0), maxDrainTime)
}

// limitRefinement bounds a later measurement of one saturation. rate counts the sent bytes that are
// not known to be lost, and each path reports an overflow at another time. So only received bytes can
// raise the estimate. Loss cannot lower it, because it may be a random burst.
func (e *Estimator) limitRefinement(rate float64, span time.Duration) float64 {
	previousRate := e.Capacity * e.Share / backoffFactor
	if e.Saturation.LostBytes > 0 {
		rate = max(rate, previousRate)
	}
	return min(rate, max(float64(e.Saturation.ReceivedBytes)/(1-e.LossRate)/span.Seconds(), previousRate))
}

// getDeliveredShare returns the share of the counted bytes that crossed the bottleneck. Random loss
// did; loss at its full queue did not.
func (e *Estimator) getDeliveredShare(counts *Sample, queueDelay time.Duration) float64 {
	total := float64(counts.ReceivedBytes + counts.LostBytes)
	if counts.LostBytes <= lossBurstSize && (queueDelay < shortQueueDelay || counts.LostBytes < counts.ReceivedBytes/2) {
		return 1
	}
	return min(float64(counts.ReceivedBytes)/total/(1-e.LossRate), 1)
}
