package assembler

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// MaxLateness is how long after its timestamp a change is expected at most. A later one shows a backlog.
	MaxLateness = 5 * time.Second
	// MaxMargin is the largest lateness for which a whole scan waits.
	MaxMargin = 700 * time.Millisecond
)

const (
	maxLatenessMs = int64(MaxLateness / time.Millisecond)
	// The margin is the time that a change may take from its timestamp to the server. No protocol bounds it.
	minMarginMs = 200
	maxMarginMs = int64(MaxMargin / time.Millisecond)
	// latenessDecayMs is the time in which a remembered lateness falls by 1 ms.
	latenessDecayMs = 400
	// isolatedLatenessMs is how long a tag waits for a lateness that has not recurred. It then falls by 1 ms in
	// isolatedDecayMs, so that the held samples catch up without a gap.
	isolatedLatenessMs, isolatedDecayMs = 30_000, 4
	// Held samples are remembered for a change that contradicts them: heldSampleCount of all tags together, or those of
	// minCorrectionMs if that is more.
	heldSampleCount, minCorrectionMs = 1 << 20, 60_000
	// maxWithdrawalCount limits the size of a scan that withdraws held samples.
	maxWithdrawalCount = 1024
	// silenceMarginMs is added to the margin while no tag changes, which is also what a stalled source looks like.
	silenceMarginMs = 300
	// maxActivePauseMs is the longest time between timestamps that can keep held values within the lag limit of high.
	maxActivePauseMs = 1250
	// jitterMemoryMs is how long jitter is expected to recur.
	jitterMemoryMs = 60_000
	// maxStallMs is the longest delay of a Confirm, beyond the round trip, across which a value is held.
	maxStallMs = 500
)

// lateness is the largest recent time by which a change preceded a Confirm that did not include it.
type lateness struct {
	peakMs, observedMs int64
	// isIsolated means that only one change was late.
	isIsolated bool
}

func (l *lateness) getRemainderMs(publishMs int64) int64 {
	decayMs := (publishMs - l.observedMs) / latenessDecayMs
	if l.isIsolated {
		decayMs += max(publishMs-l.observedMs-isolatedLatenessMs, 0) / isolatedDecayMs
	}
	return max(l.peakMs-decayMs, 0)
}

func (l *lateness) observeDelay(publishMs, delayMs int64) {
	if delayMs > l.getRemainderMs(publishMs) {
		*l = lateness{peakMs: delayMs, observedMs: publishMs}
	}
}

func (l *lateness) getMarginMs(publishMs int64) int64 {
	return min(max(l.getRemainderMs(publishMs)*3/2, minMarginMs), maxLatenessMs)
}

// evidence is what the source has stated about the absence of changes.
type evidence struct {
	// intervalMs is Options.ConfirmInterval, and roundTripMs the argument of SetRoundTrip.
	intervalMs, roundTripMs int64
	// publishMs is the argument of the last Confirm, or 0.
	publishMs int64
	// requestMs is the argument of the last SetRequestTime.
	requestMs int64
	// delays holds the recent spans in which a Confirm was overdue, in ascending order.
	delays   []publishDelay
	lateness lateness
	// jitterEndMs is the publish up to which a server that samples is expected to miss scans.
	jitterEndMs int64
}

type span struct{ startMs, endMs int64 }

// publishDelay is a span in which a Confirm was overdue. Before requestMs, the server had no request to answer.
type publishDelay struct {
	span
	requestMs int64
}

// getWatermarkMs returns the time up to which every change counts as reported, if that takes extraMs more than the
// margin. A server that has stalled needs the same time for its backlog, counted from the end of the stall.
func (e *evidence) getWatermarkMs(extraMs int64) int64 {
	watermarkMs := e.publishMs - min(e.lateness.getMarginMs(e.publishMs), maxMarginMs) - extraMs
	for _, delay := range e.delays {
		if watermarkMs < delay.endMs {
			return min(watermarkMs, delay.startMs)
		}
	}
	return watermarkMs
}

// hasSamplingDelay reports whether a server that samples every samplingMs may have skipped a sample since timeMs.
func (e *evidence) hasSamplingDelay(timeMs, samplingMs int64) bool {
	return samplingMs > 0 && slices.ContainsFunc(e.delays, func(delay publishDelay) bool {
		return timeMs <= delay.endMs+samplingMs && delay.endMs-delay.startMs-e.roundTripMs > samplingMs/2
	})
}

// SetRoundTrip states by how much the network lengthens the time between two calls of Confirm.
func (a *Assembler) SetRoundTrip(roundTrip time.Duration) {
	a.evidence.roundTripMs = roundTrip.Milliseconds()
}

// SetRequestTime states when the request was sent whose response is the next Confirm.
func (a *Assembler) SetRequestTime(timeMs int64) { a.evidence.requestMs = timeMs }

// Confirm states that every change that the server had at publishMs has been added.
func (a *Assembler) Confirm(publishMs int64) {
	e := &a.evidence
	if publishMs <= e.publishMs {
		return
	}
	e.delays = slices.DeleteFunc(e.delays, func(delay publishDelay) bool {
		return delay.endMs < publishMs-maxLatenessMs
	})
	if publishMs-e.publishMs-e.intervalMs-e.roundTripMs > maxStallMs && a.progress.isAwaitedAt(e.publishMs) {
		a.progress.stallEndMs = publishMs
	}
	if dueMs := e.publishMs + e.intervalMs; e.publishMs != 0 && publishMs > dueMs {
		e.delays = append(e.delays, publishDelay{span{dueMs, publishMs}, e.requestMs})
		// A server that did not publish in time did not sample in time either.
		if publishMs-dueMs-e.roundTripMs > maxStallMs {
			for index := range a.tags {
				a.tags[index].unobservedMs = publishMs + a.tags[index].samplingMs
			}
		}
	}
	e.publishMs = publishMs
}

// ConfirmValue states that a read at or after timeMs has returned the value of the channel's last change.
func (a *Assembler) ConfirmValue(channel int, timeMs int64) { a.tags[channel].readMs = timeMs }

// observeLateness takes a change of t. One that other scans have overtaken delays t's own held samples from now on.
func (a *Assembler) observeLateness(t *tag, timeMs int64) {
	e := &a.evidence
	if timeMs <= t.unobservedMs || t.changedMs == 0 {
		return
	}
	delayMs := e.publishMs - timeMs - t.samplingMs
	e.lateness.observeDelay(e.publishMs, min(delayMs, maxMarginMs))
	switch {
	case delayMs <= minMarginMs:
		t.lateness.peakMs /= 2
	case delayMs > maxMarginMs && (timeMs <= a.scanEndMs || t.lateness.getRemainderMs(e.publishMs) > 0):
		t.lateness.isIsolated = false
		isFirst := t.lateness.getRemainderMs(e.publishMs) <= minMarginMs
		t.lateness.observeDelay(e.publishMs, min(delayMs, maxLatenessMs))
		t.lateness.isIsolated = isFirst
	}
}

// observeLatency takes a change of t that has arrived at nowMs.
func (a *Assembler) observeLatency(t *tag, nowMs, timeMs int64) {
	e, latencyMs := &a.evidence, nowMs-timeMs
	if timeMs-t.cadence.lastMs > a.intervalMs*3/2 ||
		max(latencyMs-t.latencyMs, t.latencyMs-latencyMs) > t.samplingMs+e.intervalMs+e.roundTripMs {
		t.regularSinceMs = nowMs
	} else if latencyMs > minMarginMs+e.roundTripMs {
		a.lateRun = span{t.regularSinceMs, nowMs}
	}
	t.latencyMs, t.backlogEndMs = latencyMs, 0
	if delayMs := e.publishMs - timeMs - t.samplingMs; delayMs > maxLatenessMs {
		t.backlogEndMs = e.publishMs + delayMs
	}
}

// getToleranceMs returns the largest delay with which a server that samples t misses no scan.
func (a *Assembler) getToleranceMs(t *tag) int64 {
	return max(t.samplingMs, a.getStepMs()-t.samplingMs)
}

// isUnsampledAt reports whether timeMs lies between two publishes, of which the server has delayed the second so long
// that a scan of t fits between its samples.
func (a *Assembler) isUnsampledAt(t *tag, timeMs int64) bool {
	e := &a.evidence
	return t.samplingMs > 0 && slices.ContainsFunc(e.delays, func(delay publishDelay) bool {
		return timeMs > delay.startMs-e.intervalMs && timeMs <= delay.endMs &&
			delay.endMs-max(delay.startMs, delay.requestMs)-e.roundTripMs > a.getToleranceMs(t)
	})
}

// observeJitter takes a change of t that has arrived at nowMs. If it reached the server's queue later than sampling
// explains, and by so much that two scans can fall into one sampling interval, the server may miss scans.
func (a *Assembler) observeJitter(t *tag, nowMs, timeMs int64) {
	if t.samplingMs == 0 {
		return
	}
	e, toleranceMs := &a.evidence, a.getToleranceMs(t)
	hasJitter := t.cadence.lastMs != 0 && e.publishMs-timeMs > t.minLatencyMs+toleranceMs
	if hasJitter || e.hasSamplingDelay(timeMs, toleranceMs) {
		e.jitterEndMs = e.publishMs + jitterMemoryMs
	}
	if hasJitter || t.cadence.lastMs == 0 || nowMs-timeMs < t.minLatencyMs {
		t.minLatencyMs = nowMs - timeMs
	}
}

// needsRead is false if a pending change is the evidence, or if there is no number to confirm.
func (a *Assembler) needsRead(t *tag) bool {
	return a.needsReads && len(t.queue) == 0 && t.held.Quality == schema.Good
}

// getTagWatermarkMs returns the time up to which t has no change but those that have been added.
func (a *Assembler) getTagWatermarkMs(t *tag) int64 {
	e := &a.evidence
	watermarkMs := min(e.getWatermarkMs(t.samplingMs), e.publishMs-t.lateness.getMarginMs(e.publishMs)-t.samplingMs)
	if a.needsRead(t) {
		return min(watermarkMs, max(t.readMs, t.changedMs))
	}
	return watermarkMs
}

// progress is what the timestamps of all tags show about the source behind the server.
type progress struct {
	// latestMs is the latest timestamp, and channel the tag that has it.
	latestMs int64
	channel  int
	// activeCount rises with each scan and falls with each pause above maxActivePauseMs. countedMs is its last rise.
	activeCount int
	countedMs   int64
	// delayMs is the lateness of the change at latestMs.
	delayMs int64
	// restMs sums the pauses of an active source between punctual changes, which have lost no scans. It starts anew
	// maxPeriodMs after restEndMs, the end of the last pause.
	restMs, restEndMs int64
	// stallEndMs is the end of the last stall or disconnection that began while the source was awaited.
	stallEndMs int64
}

// isAwaitedAt reports whether the source is active, and has not been silent for longer than it can be late at timeMs.
func (p *progress) isAwaitedAt(timeMs int64) bool {
	return p.activeCount >= steadyCount && p.restMs < maxLatenessMs && timeMs <= p.latestMs+p.delayMs+maxLatenessMs
}

func (p *progress) observeChange(change *Change, intervalMs, delayMs int64) {
	if change.TimeMs <= p.latestMs {
		return
	}
	if pauseMs := change.TimeMs - p.latestMs; pauseMs > maxActivePauseMs {
		if p.restEndMs = change.TimeMs; p.activeCount >= steadyCount && max(p.delayMs, delayMs) <= maxMarginMs {
			p.restMs += pauseMs
		}
		// One pause of an active source is a stall, which may recur at once.
		p.activeCount = min(p.activeCount, 2*steadyCount) / 2
	} else if change.TimeMs-p.countedMs > intervalMs/2 {
		p.activeCount, p.countedMs = p.activeCount+1, change.TimeMs
	}
	if change.TimeMs-p.restEndMs > maxPeriodMs {
		p.restMs = 0
	}
	p.latestMs, p.channel, p.delayMs = change.TimeMs, change.Channel, max(delayMs, 0)
}

// getSilenceWatermarkMs returns the time up to which values are held although no tag has a later timestamp. The
// server then cannot tell a constant source from one that is late or has stopped.
func (a *Assembler) getSilenceWatermarkMs() int64 {
	e, p := &a.evidence, &a.progress
	watermarkMs := min(e.getWatermarkMs(silenceMarginMs),
		e.publishMs-a.tags[p.channel].lateness.getMarginMs(e.publishMs))
	switch {
	case p.isAwaitedAt(watermarkMs), p.latestMs < p.stallEndMs && watermarkMs <= p.stallEndMs+maxLatenessMs:
		return min(watermarkMs, p.latestMs)
	case a.restampMs > 0:
		return min(watermarkMs, p.latestMs+a.restampMs-a.getStepMs()/2)
	}
	return watermarkMs
}
