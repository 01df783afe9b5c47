package capacity

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// becomeDraining lowers the estimate.
func (e *Estimator) becomeDraining(now time.Duration, found finding) {
	e.state, e.stateTime = Draining, now
	e.finding, e.loss = found, found.window.first.loss
	e.queueSize = 0
	e.previousRate, e.lossWatch = e.rate, lossWatch{}
	e.rate, e.rateError = max(min(found.rate/e.share, e.rate), minRate), found.rateError
}

// updateDraining sets the end of the pause from the latest point. The packets that were in flight at its
// start show how long the queue became, or that there was none.
func (e *Estimator) updateDraining(now, sendTime time.Duration, queueDelay float64, sentTotal int64) {
	if sendTime > e.stateTime {
		if sendTime >= e.resumeTime {
			e.becomeSteady(now, sendTime)
		}
		return
	}
	last, w := e.history.getLast(), &e.finding.window
	// A queue cannot shrink while the rate that built it lasts, so that was jitter.
	if e.finding.verdict == queueGrows && last.delay < w.first.delay+w.total.growth/2 && last.counts.lostBytes == 0 {
		e.rate, e.resumeTime = e.previousRate, now
		e.becomeSteady(now, sendTime)
		return
	}
	e.refineRate()
	queueDelay = max(queueDelay-2*e.history.noise, 0)
	e.queueSize = max(e.queueSize, (queueDelay-2*e.history.noise)*e.rate)
	// An overflow shows the queue's size. Until then it holds all the bytes that followed the point.
	if e.finding.verdict == queueOverflows || 4*last.counts.lostBytes > last.counts.receivedBytes {
		e.resumeTime = e.stateTime + convertSeconds(queueDelay)
		return
	}
	emptyTime := sendTime + convertSeconds(queueDelay+(float64(sentTotal)-last.sentTotal)/(e.rate*e.share))
	// If no further point arrives, the rest was dropped.
	nextPointTime := now + 2*max(link.AckInterval, e.GetSendingTime(e.packetSize))
	e.resumeTime = min(emptyTime, max(nextPointTime, e.stateTime+convertSeconds(queueDelay)))
}

// refineRate keeps the rate within what the points since the finding prove. The link was saturated, so its
// rate is at least that of the received bytes and at most that of the sent ones.
func (e *Estimator) refineRate() {
	points := e.history.points[e.history.findPoint(convertSeconds(e.finding.window.last.sendTime-timeResolution)):]
	if len(points) <= partCount/2 {
		return
	}
	total := measureSpan(points, e.loss)
	noise := math.Sqrt2*e.history.noise + timeResolution
	if total.arrivalTime > 3*noise {
		// crossedBytes also counts packets whose loss their path has yet to report.
		provenBytes := min(total.crossedBytes, float64(total.counts.receivedBytes)/(1-min(e.loss.rate, maxRandomLoss)))
		lowest := provenBytes / (total.arrivalTime + noise) / e.share
		highest := total.sentBytes / (total.arrivalTime - noise) / e.share
		e.rate = max(min(max(e.rate, lowest), highest, e.previousRate), minRate)
	}
}
