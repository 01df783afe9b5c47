package capacity

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

// maxVerifyTime ends a test with the packets that it has, since there are no probes meanwhile.
const maxVerifyTime = 10 * time.Second

// blackHoleTime exceeds the time that path MTU discovery needs to notice a smaller MTU.
const blackHoleTime = 4 * time.Second

func (e *Estimator) becomeVerifying(now time.Duration) {
	e.state, e.stateTime = Verifying, now
	evidence := window{first: e.lossWatch.start, last: e.history.getLast(), total: span{counts: e.lossWatch.counts}}
	e.finding, e.verifiedCounts = finding{window: evidence, rate: e.GetCapacity(), rateError: maxMargin}, packetCounts{}
	e.measureLossyRate()
}

// measureLossyRate sets the rate for Verifying. The first half of the evidence may precede the rise of the loss.
func (e *Estimator) measureLossyRate() {
	w := &e.finding.window
	points := e.history.points[e.history.findPoint(convertSeconds((w.first.sendTime+w.last.sendTime)/2)):]
	if len(points) < 2 {
		return
	}
	if total := measureSpan(points, w.first.loss); total.arrivalTime > 0 {
		e.finding.rate = max(total.crossedBytes/total.arrivalTime, minRate*e.share)
	}
}

// updateVerifying compares the runs of loss at the lower rate with those of as many packets before.
func (e *Estimator) updateVerifying(now, sendTime time.Duration) {
	if sendTime <= e.stateTime {
		e.measureLossyRate()
	}
	if sendTime <= e.stateTime+link.AckInterval {
		return
	}
	e.verifiedCounts.add(e.history.getLast().counts)
	before, after := e.finding.window.total.counts, e.verifiedCounts
	// The test takes twice the packets that showed the rise, because they were picked for their losses.
	randomRuns := e.finding.window.first.loss.runRate * float64(before.packetCount)
	allowedRuns := 2 * (randomRuns + (float64(before.runCount)-randomRuns)/4)
	isComplete := after.packetCount >= 2*before.packetCount
	if !isComplete && now-e.stateTime >= maxVerifyTime {
		// Without a verdict the overflow would resume, and be learned as random loss.
		allowedRuns *= float64(after.packetCount) / float64(2*before.packetCount)
		isComplete = true
	}
	switch {
	case float64(after.runCount) > allowedRuns:
		before.add(after)
		e.loss.replace(before)
	case isComplete:
		e.rate, e.rateError = max(min(e.finding.rate/e.share, e.rate), minRate), e.finding.rateError
		e.loss, e.queueSize = e.finding.window.first.loss, 0
	default:
		return
	}
	e.lossWatch = lossWatch{}
	e.becomeSteady(now, e.stateTime)
}

// DiscardLoss undoes what was concluded from the latest losses, because the size of those packets explains them.
func (e *Estimator) DiscardLoss(now time.Duration) {
	switch {
	case e.state == Draining && e.finding.verdict == queueGrows:
		return
	case e.state == Draining:
		e.rate, e.resumeTime = e.previousRate, now
	case e.state == Verifying:
		e.loss = e.finding.window.first.loss
	case len(e.history.points) > 0:
		e.loss = e.history.points[max(e.history.findPoint(now-blackHoleTime)-1, 0)].loss
	}
	e.lossWatch = lossWatch{}
	e.becomeSteady(now, now)
}
