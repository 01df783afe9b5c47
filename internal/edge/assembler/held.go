package assembler

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// steadyMarginMs is added to the margin for the first period without a change, of a tag that has had one in each.
	steadyMarginMs = 200
	// maxEvidenceWaitMs is the longest wait of a change for the held samples of its scan.
	maxEvidenceWaitMs = maxMarginMs + steadyMarginMs + maxScanDelayMs
	// maxScanDelayMs is the longest delay of a tag's evidence, beyond the margin, for which a scan waits.
	maxScanDelayMs = 300
	// maxSkipMs is how long before a change another may have been overwritten by it. History has no gap for that long.
	maxSkipMs = 250
	// minBusyTagCount tags do not stop changing in the same scan unless their source has stalled.
	minBusyTagCount = 3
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
	if a.evidence.intervalMs == 0 || t.held.Quality == schema.Absent || a.evidence.publishMs < t.backlogEndMs ||
		t.isSuperseded || t.held.Quality == schema.Good && t.restampMs > 0 {
		return 0, notHeld
	}
	timeMs = g.timeMs
	if a.resolutionMs == 0 {
		timeMs = a.getPhaseMs(t, g)
	}
	stepMs, watermarkMs := a.getStepMs(), a.getTagWatermarkMs(t)
	dueMs, delayMs := t.writtenMs+stepMs-min(a.periodMs, stepMs)/2, t.samplingMs+a.evidence.intervalMs
	isSlow := delayMs > maxScanDelayMs || a.evidence.getWatermarkMs(t.samplingMs)-watermarkMs > maxScanDelayMs
	if isSlow { // Waiting would delay the other tags.
		timeMs = min(timeMs, watermarkMs)
	}
	switch {
	case delayMs > maxScanDelayMs: // The channel's interval includes the delay.
		dueMs = t.writtenMs + max(t.intervalMs-delayMs-a.evidence.intervalMs-stepMs, maxScanDelayMs)
	case t.intervalMs > a.intervalMs:
		dueMs = max(dueMs, t.writtenMs+t.intervalMs-stepMs/2)
	}
	if timeMs < dueMs || timeMs <= t.unobservedMs || g.isSuspect || !g.isSampled && a.isUnsampledAt(t, timeMs) {
		return 0, notHeld
	}
	if len(t.queue) > 0 {
		if next := &t.queue[0]; next.TimeMs-t.samplingMs*3/2-timeMs <= next.UncertaintyMs ||
			a.mayHaveMissedChange(t, g) || a.evidence.hasSamplingDelay(timeMs, t.samplingMs) {
			return 0, notHeld
		}
		if timeMs > a.evidence.publishMs { // Only Confirm detects a stall.
			return timeMs, unconfirmed
		}
		return timeMs, confirmed
	}
	if timeMs > watermarkMs || !isSlow && a.needsMoreEvidence(t, g, timeMs, watermarkMs) {
		return timeMs, unconfirmed
	}
	return timeMs, confirmed
}

// needsMoreEvidence reports whether a change of t is still likely, although the watermark has passed timeMs.
func (a *Assembler) needsMoreEvidence(t *tag, g *group, timeMs, watermarkMs int64) bool {
	// A scan that arrives behind the watermark shows that the source is catching up, and the rest of it may follow.
	if a.nowMs-g.latest.arrivalMs < t.samplingMs*5/4+min(a.getStepMs()/2, minMarginMs/2) {
		return true
	}
	isLate := g.latest.arrivalMs-g.latest.timeMs > minMarginMs+a.evidence.intervalMs+a.evidence.roundTripMs
	if isLate && a.needsRead(t) && t.readMs < g.latest.arrivalMs { // An earlier read says nothing about this scan.
		return true
	}
	expectedMs := t.changedMs + int64(t.cadence.runPeriodMs)
	return t.cadence.isSteady() && timeMs > expectedMs-a.getStepMs()/2 && watermarkMs < expectedMs+steadyMarginMs
}

// mayHaveMissedChange reports whether a server that samples t can have missed a change between g and the head of t's
// queue. A late source delivers several scans at once, of which the server does not see all.
func (a *Assembler) mayHaveMissedChange(t *tag, g *group) bool {
	isBunched := func(earlier, later arrival, minGapMs int64) bool {
		arrivalGapMs := later.arrivalMs - earlier.arrivalMs
		errorMs := arrivalGapMs - (later.timeMs - earlier.timeMs)
		return arrivalGapMs <= minGapMs || max(errorMs, -errorMs) > t.samplingMs+a.evidence.intervalMs
	}
	next := arrival{t.queue[0].TimeMs, t.queue[0].arrivalMs}
	if next.timeMs-g.timeMs <= maxSkipMs &&
		(a.evidence.publishMs < a.evidence.jitterEndMs || g.isIdle && t.queue[0].followsRun) {
		return t.samplingMs > 0
	}
	// The scans of a tag that is always late say nothing about a punctual change, while they arrive regularly.
	if a.lateRun.startMs <= g.timeMs && a.lateRun.endMs >= next.arrivalMs-a.intervalMs-t.samplingMs &&
		next.arrivalMs-next.timeMs <= minMarginMs+a.evidence.roundTripMs {
		return false
	}
	return t.samplingMs > 0 && (isBunched(g.latest, next, t.samplingMs*5/4) ||
		g.previous != arrival{} && isBunched(g.previous, g.latest, t.samplingMs/2))
}

func (a *Assembler) addHeldSample(channel int, g *group) {
	t := &a.tags[channel]
	timeMs, state := a.findHeldTime(t, g)
	if state != confirmed {
		return
	}
	a.samples = append(a.samples, sample{timeMs, channel, t.held})
	if len(t.heldTimesMs) == cap(t.heldTimesMs) {
		t.heldTimesMs = removeThrough(t.heldTimesMs, timeMs-a.getCorrectionMs())
		t.heldTimesMs = slices.Grow(t.heldTimesMs, len(t.heldTimesMs)/8)
	}
	t.writtenMs, t.heldTimesMs = max(t.writtenMs, timeMs), append(t.heldTimesMs, timeMs)
}

// getStepMs returns the time between two held samples. A tag that is much faster or slower than the configured
// interval has no influence on it.
func (a *Assembler) getStepMs() int64 {
	if a.periodMs < a.intervalMs*3/4 {
		return a.intervalMs
	}
	return min(a.periodMs, a.intervalMs)
}

// assembleIdleScan adds the next scan without a change, unless that has to wait. next has the earliest pending change.
func (a *Assembler) assembleIdleScan(nowMs int64, next *group) bool {
	stepMs, limitMs := a.getStepMs(), next.firstMs
	if limitMs == Never {
		limitMs = a.getSilenceWatermarkMs()
	}
	if a.scanEndMs+stepMs > limitMs {
		return false
	}
	// No sample is held across a long stall.
	stepMs *= max((limitMs-a.scanEndMs-a.evidence.intervalMs-maxLatenessMs)/stepMs, 1)
	g := group{
		firstMs: a.scanMs + stepMs, lastMs: a.scanEndMs + stepMs, timeMs: a.scanMs + stepMs, advanceMs: stepMs,
		arrivalMs: min(next.arrivalMs, nowMs), latest: a.latest, previous: a.previous,
		isFollowed: true, isIdle: true, isSuspect: a.scanEndMs+stepMs <= a.suspectEndMs,
	}
	if a.mustWait(nowMs, &g) {
		return false
	}
	a.finishScan(&g)
	a.isIdle = true
	return true
}

func (t *tag) isContradictedAt(timeMs int64) bool {
	return len(t.heldTimesMs) > 0 && timeMs <= t.heldTimesMs[len(t.heldTimesMs)-1]
}

// correctHeldSamples puts in a.samples the right value of each held sample that a pending change contradicts.
func (a *Assembler) correctHeldSamples() (correctedCount int) {
	for channel := range a.tags {
		t := &a.tags[channel]
		if len(t.queue) == 0 || !t.isContradictedAt(t.queue[0].TimeMs) {
			continue
		}
		// The true values of a backlog are yet to come, and each of them would correct all held samples again.
		if t.backlogEndMs > 0 {
			a.withdrawSamples(channel, t.heldTimesMs, t.queue[0].TimeMs)
			t.heldTimesMs, t.writtenMs = nil, t.queue[0].TimeMs-1
			continue
		}
		for _, timeMs := range t.heldTimesMs {
			value := t.held
			for index := 0; index < len(t.queue) && t.queue[index].TimeMs <= timeMs; index++ {
				value = t.queue[index].getValue()
			}
			if value != t.held {
				a.samples = append(a.samples, sample{timeMs, channel, value})
				correctedCount++
			}
		}
		// A late change needs no sample of its own if a held one has its timestamp.
		for len(t.queue) > 0 && t.isContradictedAt(t.queue[0].TimeMs) {
			late := t.queue[0]
			if _, isHeld := slices.BinarySearch(t.heldTimesMs, late.TimeMs); !isHeld {
				a.samples = append(a.samples, sample{late.TimeMs, channel, late.getValue()})
			}
			t.held, t.changedMs, t.queue = late.getValue(), late.TimeMs, slices.Delete(t.queue, 0, 1)
		}
	}
	return correctedCount
}

// InheritSession lets Withdraw reach the held samples of the previous session, whose Assembler is no longer used.
// A source that was active then still counts as active.
func (a *Assembler) InheritSession(previous *Assembler) {
	if previous.progress.isAwaitedAt(previous.evidence.publishMs) {
		a.progress = previous.progress
	}
	for index := range a.tags {
		t := &previous.tags[index]
		a.tags[index].preFailureTimesMs = t.preFailureTimesMs
		if t.held.Quality == schema.Good && len(t.heldTimesMs) > 0 {
			a.tags[index].preFailureTimesMs = previous.joinHeldTimes(t)
		}
	}
}

// joinHeldTimes returns t.preFailureTimesMs for a failure now. The number can have been held before earlier ones too.
func (a *Assembler) joinHeldTimes(t *tag) []int64 {
	if len(t.heldTimesMs) == 0 {
		return t.preFailureTimesMs
	}
	count, _ := slices.BinarySearch(t.preFailureTimesMs, t.heldTimesMs[0])
	return removeThrough(append(t.preFailureTimesMs[:count], t.heldTimesMs...), t.writtenMs-a.getCorrectionMs())
}

// getCorrectionMs returns how long a held sample is remembered.
func (a *Assembler) getCorrectionMs() int64 {
	return max(a.getStepMs()*int64(heldSampleCount/len(a.tags)), minCorrectionMs)
}

// Withdraw states that a channel's held number ended at fromMs, and that its values since then are unknown.
func (a *Assembler) Withdraw(channel int, fromMs int64) {
	t := &a.tags[channel]
	t.queue = slices.DeleteFunc(t.queue, func(c pendingChange) bool { return c.IsHeld && c.TimeMs >= fromMs })
	a.withdrawSamples(channel, t.preFailureTimesMs, fromMs)
	if t.preFailureTimesMs = nil; t.held.Quality == schema.Good {
		a.withdrawSamples(channel, t.heldTimesMs, fromMs)
		t.heldTimesMs = nil
	}
}

// withdrawSamples replaces the samples at timesMs from fromMs on by NoData. It overwrites timesMs.
func (a *Assembler) withdrawSamples(channel int, timesMs []int64, fromMs int64) {
	a.hasContradiction = true
	for _, timeMs := range removeThrough(timesMs, fromMs-1) {
		a.withdrawn = append(a.withdrawn, sample{timeMs, channel, schema.QualifiedValue{Quality: schema.NoData}})
	}
}

// removeThrough removes the times up to limitMs from the ascending timesMs.
func removeThrough(timesMs []int64, limitMs int64) []int64 {
	count, _ := slices.BinarySearch(timesMs, limitMs+1)
	return slices.Delete(timesMs, 0, count)
}
