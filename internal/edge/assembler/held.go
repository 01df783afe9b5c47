package assembler

import "twinsync.example/twinsync/internal/schema"

const (
	// maxScanDelayMs is the longest delay of a tag's evidence, beyond the margin, for which a scan waits.
	maxScanDelayMs = 300
	// maxEvidenceWaitMs is the longest wait of a change for the held samples of its scan.
	maxEvidenceWaitMs = 1200
)

// heldState says whether a tag without a change has a sample in a scan.
type heldState uint8

const (
	notHeld heldState = iota
	// unconfirmed is a sample that is due, and whose evidence is yet to come.
	unconfirmed
	confirmed
)

// findHeldTime returns the time of t's held sample in g.
func (a *Assembler) findHeldTime(t *tag, g *group) (timeMs int64, state heldState) {
	if a.evidence.intervalMs == 0 || t.held.Quality == schema.Absent || t.isSuperseded ||
		t.held.Quality == schema.Good && t.Mode == schema.ModeCyclic {
		return 0, notHeld
	}
	timeMs = g.timeMs
	if a.resolutionMs == 0 {
		timeMs = a.getPhaseMs(t, g)
	}
	stepMs, watermarkMs := a.intervalMs, a.getTagWatermarkMs(t)
	dueMs, delayMs := t.writtenMs+stepMs/2, t.samplingMs+a.evidence.intervalMs
	isSlow := delayMs > maxScanDelayMs || a.evidence.getWatermarkMs(t.samplingMs)-watermarkMs > maxScanDelayMs
	if isSlow { // Waiting would delay the other tags.
		timeMs = min(timeMs, watermarkMs)
	}
	switch {
	case delayMs > maxScanDelayMs: // The channel's interval includes the delay.
		dueMs = t.writtenMs + max(t.intervalMs-delayMs-a.evidence.intervalMs-stepMs, maxScanDelayMs)
	case t.intervalMs > stepMs:
		dueMs = t.writtenMs + t.intervalMs - stepMs/2
	}
	if expectedMs := t.changedMs + t.run.periodMs; t.run.count >= steadyCount && !isSlow &&
		watermarkMs < expectedMs+marginMs { // A change is more likely to be late than absent.
		watermarkMs = min(watermarkMs, expectedMs-stepMs/2)
	}
	switch hasChange := len(t.queue) > 0; {
	case timeMs < dueMs || timeMs <= t.unobservedMs || !g.isSampled && a.isUnsampledAt(t, timeMs),
		hasChange && a.mayHaveMissedChange(t, g, timeMs):
		return 0, notHeld
	// Only Confirm detects a stall. A scan that arrives behind the watermark can be the first of a burst.
	case hasChange && timeMs > a.evidence.publishMs, !hasChange && timeMs > watermarkMs,
		!hasChange && !isSlow && a.nowMs-g.latest.arrivalMs < t.samplingMs*5/4+min(stepMs, marginMs)/2:
		return timeMs, unconfirmed
	case !a.heartbeat.isRunningAt(timeMs):
		return 0, notHeld
	}
	return timeMs, confirmed
}

// mayHaveMissedChange reports whether t can have had an unreported value between timeMs, in g, and the head of its
// queue. A late source delivers several scans at once, of which a server that samples does not see all.
func (a *Assembler) mayHaveMissedChange(t *tag, g *group, timeMs int64) bool {
	isBunched := func(earlier, later arrival, minGapMs int64) bool {
		arrivalGapMs := later.arrivalMs - earlier.arrivalMs
		errorMs := arrivalGapMs - (later.timeMs - earlier.timeMs)
		return earlier != arrival{} &&
			(arrivalGapMs <= minGapMs || max(errorMs, -errorMs) > t.samplingMs+a.evidence.intervalMs)
	}
	// The scans of a tag that is always late say nothing about a punctual change.
	next := &t.queue[0]
	isComparable := a.lateCount < steadyCount || next.arrivalMs-next.TimeMs > marginMs+a.evidence.roundTripMs
	return next.TimeMs-t.samplingMs*3/2-timeMs <= next.UncertaintyMs || t.samplingMs > 0 &&
		(isComparable && isBunched(g.latest, arrival{next.TimeMs, next.arrivalMs}, t.samplingMs*5/4) ||
			isBunched(g.previous, g.latest, t.samplingMs/2))
}

// repeatValue flags s, which repeats t's value.
func (t *tag) repeatValue(s *sample) {
	if t.writtenMs, t.repeatedMs = s.timeMs, s.timeMs; s.Quality == schema.Good {
		s.Quality, t.heldMs = schema.Held, s.timeMs
	}
}

// findIdleScan returns the next scan without a change, if there is one before next, which has the earliest pending one.
func (a *Assembler) findIdleScan(nowMs int64, next *group) (g group, exists bool) {
	if a.evidence.intervalMs == 0 || a.scanMs == 0 {
		return g, false
	}
	stepMs, limitMs := a.intervalMs, next.firstMs-a.intervalMs/2-1
	if next.firstMs == Never {
		limitMs = a.evidence.getWatermarkMs(silenceMarginMs)
	}
	// A source that lacks the timestamps of one of its periods is late, has skipped a scan or has stopped.
	if periodMs := a.findSourcePeriodMs(); periodMs != Never && next.firstMs-a.changedMs > periodMs*3/2 &&
		(next.firstMs == Never || !a.hasLaggingTag) {
		limitMs = min(limitMs, a.changedMs+periodMs-stepMs/2)
	}
	if a.scanEndMs+stepMs > limitMs {
		return g, false
	}
	// No sample is held across a long stall.
	stepMs *= max((limitMs-a.scanEndMs-a.evidence.intervalMs-maxLatenessMs)/stepMs, 1)
	return group{
		firstMs: a.scanMs + stepMs, lastMs: a.scanEndMs + stepMs, timeMs: a.scanMs + stepMs, advanceMs: stepMs,
		arrivalMs: min(next.arrivalMs, nowMs), latest: a.latest, previous: a.previous, isFollowed: true,
	}, true
}
