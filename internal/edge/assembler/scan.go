package assembler

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// maxAssemblyMs is the longest wait for the rest of a scan.
	maxAssemblyMs = 250
	// activeScanCount is the number of scans after its last change in which a scan still waits for a tag.
	activeScanCount = 20
	// maxLeadMs is how far a resolution may move a row forward. A row beyond clock.MaxSkew does not become live.
	maxLeadMs = int64(clock.MaxSkew / time.Millisecond / 4)
)

// arrival is the timestamp of a change and the time at which it arrived.
type arrival struct{ timeMs, arrivalMs int64 }

// group describes the scan that is being assembled.
type group struct {
	// firstMs and lastMs are the earliest and the latest timestamp of its changes.
	firstMs, lastMs int64
	// timeMs is the time of its only row if there is a time resolution, and otherwise firstMs.
	timeMs int64
	// advanceMs is the time since the previous scan.
	advanceMs int64
	// arrivalMs is the earliest arrival of any pending change.
	arrivalMs int64
	// latest is the last of its changes to arrive, or that of an earlier scan if it has none, and previous the same
	// of the scan with changes before that.
	latest, previous arrival
	// isFollowed means that one of its tags has a further change, so the source has finished the scan.
	isFollowed bool
	// isSampled means that the server has sampled a tag that changes in each scan, in it and in the previous one.
	isSampled bool
	// hasTagJitter means that its timestamps have not all advanced by advanceMs, apart from a few.
	hasTagJitter bool
}

// assembleScan fills a.samples with the next scan, which can be empty, unless that has to wait.
func (a *Assembler) assembleScan(nowMs int64) bool {
	g, endMs := a.findEarliestChange()
	if idle, exists := a.findIdleScan(nowMs, &g); exists {
		g = idle
	} else if g.firstMs == Never {
		return false
	} else {
		a.selectChanges(&g, endMs)
	}
	if a.mustWait(nowMs, &g) {
		return false
	}
	a.takeChanges(&g)
	a.finishScan(&g)
	return true
}

// mustWait reports whether g lacks a change or evidence that may still come, and sets a.deadlineMs if so.
func (a *Assembler) mustWait(nowMs int64, g *group) bool {
	assemblyMs := min(a.intervalMs*3/4, maxAssemblyMs) + min(a.evidence.intervalMs, maxAssemblyMs)
	waitedMs := nowMs - g.arrivalMs
	for index := range a.tags {
		t := &a.tags[index]
		if t.isMember {
			continue
		}
		switch _, state := a.findHeldTime(t, g); {
		case nowMs == Never:
		case state == unconfirmed && waitedMs < maxEvidenceWaitMs:
			a.deadlineMs = g.arrivalMs + maxEvidenceWaitMs
			return true
		case state == notHeld && !g.isFollowed && waitedMs < assemblyMs && a.isExpected(t, g):
			a.deadlineMs = g.arrivalMs + assemblyMs
			return true
		}
	}
	return false
}

// takeChanges removes the changes in a.samples from their queues, and applies the resolution.
func (a *Assembler) takeChanges(g *group) {
	for index := range a.samples {
		s := &a.samples[index]
		t := &a.tags[s.channel]
		change := t.takeChange()
		isBackward := s.timeMs <= t.changedMs
		t.held, t.changedMs, a.changedMs = s.QualifiedValue, s.timeMs, max(a.changedMs, s.timeMs)
		if t.phaseMs += g.advanceMs; !g.hasTagJitter || !a.isJitter(s.timeMs-t.phaseMs) {
			t.phaseMs = s.timeMs
		}
		// A backward change keeps its timestamp, and a channel's other samples stay in order.
		if a.resolutionMs > 0 && !isBackward {
			s.timeMs = max(g.timeMs, t.writtenMs+1, change.EarlierMs+1)
		}
		if t.writtenMs = s.timeMs; change.IsHeld {
			t.repeatValue(s)
		}
		if change.IsWritten {
			s.Quality = schema.Absent
		}
		if t.initial != nil {
			a.Hold(*t.initial)
		}
	}
	if len(a.samples) > 0 {
		if a.lateCount++; g.latest.arrivalMs-g.latest.timeMs <= marginMs+a.evidence.roundTripMs ||
			g.latest.arrivalMs == g.previous.arrivalMs {
			a.lateCount = 0
		}
		a.hasLaggingTag = g.lastMs <= a.changedMs-a.intervalMs
		a.spreadMs = max(g.lastMs-g.firstMs, a.spreadMs-int64(a.scanCount&1))
	}
	a.samples = slices.DeleteFunc(a.samples, func(s sample) bool { return s.Quality == schema.Absent })
}

// takeChange removes the head of t.queue in constant time. A queue of one change keeps its storage.
func (t *tag) takeChange() Change {
	change := t.queue[0].Change
	if len(t.queue) == 1 {
		t.queue = t.queue[:0]
	} else {
		t.queue = t.queue[1:]
	}
	return change
}

// finishScan adds the held samples of g.
func (a *Assembler) finishScan(g *group) {
	for index := range a.tags {
		t := &a.tags[index]
		if t.isMember {
			t.isMember = false
			continue
		}
		if timeMs, state := a.findHeldTime(t, g); state == confirmed {
			a.samples = append(a.samples, sample{timeMs, index, t.held})
			t.repeatValue(&a.samples[len(a.samples)-1])
		}
		if t.phaseMs = a.getPhaseMs(t, g); t.Mode == schema.ModeUndeclared && a.isResting(t, Never) {
			*t.Stamping = Stamping{Mode: schema.ModeOnChange}
		}
	}
	if a.scanCount++; g.lastMs > a.scanEndMs || a.evidence.intervalMs == 0 {
		a.scanMs, a.scanEndMs, a.latest, a.previous = g.timeMs, g.lastMs, g.latest, g.previous
	}
}

// isExpected reports whether a change of t may still arrive for g.
func (a *Assembler) isExpected(t *tag, g *group) bool {
	switch r := &t.run; {
	case len(t.queue) > 0:
		return false
	case r.lastMs == 0:
		return a.scanCount == 0
	case r.count >= regularCount:
		return r.lastMs+r.periodMs < g.firstMs+a.intervalMs*3/4 && g.firstMs-r.lastMs < 2*r.periodMs+a.intervalMs
	default:
		return g.firstMs-r.lastMs < activeScanCount*a.intervalMs
	}
}

// findEarliestChange returns the start of the earliest scan, or Never, and the time by which the scan has ended.
func (a *Assembler) findEarliestChange() (g group, endMs int64) {
	g, endMs = group{firstMs: Never, arrivalMs: Never}, Never
	for index := range a.tags {
		t := &a.tags[index]
		if t.isMember = false; len(t.queue) > 0 {
			g.firstMs, g.arrivalMs = min(g.firstMs, t.queue[0].TimeMs), min(g.arrivalMs, t.queue[0].arrivalMs)
		}
		// A scan ends before a tag repeats.
		if len(t.queue) > 1 && t.queue[1].TimeMs > t.queue[0].TimeMs {
			endMs = min(endMs, t.queue[1].TimeMs)
		}
	}
	return g, endMs
}

// selectChanges puts the changes of g in a.samples, in order of time, and marks their tags.
func (a *Assembler) selectChanges(g *group, endMs int64) {
	endMs = min(endMs, g.firstMs+a.intervalMs)
	for index := range a.tags {
		if queue := a.tags[index].queue; len(queue) > 0 && queue[0].TimeMs < endMs {
			a.samples = append(a.samples, sample{queue[0].TimeMs, index, queue[0].getValue()})
		}
	}
	sortSamples(a.samples)
	a.cutAtPause()
	g.timeMs, g.previous = g.firstMs, a.latest
	if a.resolutionMs > 0 {
		g.timeMs = a.chooseRowTime()
	}
	g.lastMs, a.advances = a.samples[len(a.samples)-1].timeMs, a.advances[:0]
	for _, s := range a.samples {
		t := &a.tags[s.channel]
		t.isMember, g.isFollowed = true, g.isFollowed || len(t.queue) > 1
		g.latest = arrival{s.timeMs, max(g.latest.arrivalMs, t.queue[0].arrivalMs)}
		g.isSampled = g.isSampled ||
			t.samplingMs > 0 && t.run.count >= steadyCount && s.timeMs-t.changedMs < a.intervalMs*3/2
		// A few of the tags that changed in the previous scan too are enough for a median.
		if len(a.advances) < 9 && t.changedMs >= a.scanMs && t.changedMs > 0 {
			a.advances = append(a.advances, s.timeMs-t.changedMs)
		}
	}
	if len(a.advances) == 0 {
		a.advances = append(a.advances, g.firstMs-a.tags[a.samples[0].channel].phaseMs)
	}
	slices.Sort(a.advances)
	g.advanceMs = a.advances[len(a.advances)/2]
	// Jitter that the tags do not share is not passed on to the held samples.
	g.hasTagJitter = a.advances[len(a.advances)/4] != a.advances[len(a.advances)*3/4]
	regularMs := (g.advanceMs + a.intervalMs/2) / a.intervalMs * a.intervalMs
	if g.hasTagJitter && a.isJitter(g.advanceMs-regularMs) {
		g.advanceMs = regularMs
	}
}

// cutAtPause ends a scan that has a pause well before the next period, so that a wrong phase does not last.
func (a *Assembler) cutAtPause() {
	hasPause := false
	for index := 1; index < len(a.samples); index++ {
		timeMs := a.samples[index].timeMs
		hasPause = hasPause || timeMs-a.samples[index-1].timeMs > a.intervalMs/4
		if hasPause && timeMs-a.samples[0].timeMs > a.intervalMs*3/4 {
			a.samples = a.samples[:index]
			return
		}
	}
}

// chooseRowTime returns one time for a.samples, and removes those that are further from it than the resolution.
// It continues the period of the earlier rows for as long as it can, since a regular time costs almost no bits.
func (a *Assembler) chooseRowTime() int64 {
	firstMs, lastMs := a.samples[0].timeMs, a.samples[len(a.samples)-1].timeMs
	toleranceMs, previousMs := min(a.resolutionMs, a.intervalMs), a.scanMs
	lowestMs, highestMs := lastMs-toleranceMs, firstMs+min(toleranceMs, maxLeadMs)
	if lowestMs > highestMs { // The scan needs several rows, each with a phase of its own.
		lowestMs, previousMs = firstMs, a.tags[a.samples[0].channel].writtenMs
	}
	periodCount := max(((lowestMs+highestMs)/2-previousMs+a.intervalMs/2)/a.intervalMs, 1)
	timeMs := previousMs + periodCount*a.intervalMs
	if timeMs < lowestMs || timeMs > highestMs {
		// The slack absorbs jitter. An early time keeps the row out of the future.
		slackMs := min((highestMs-lowestMs)/2, toleranceMs/2)
		timeMs = max(lowestMs+slackMs, firstMs-toleranceMs/4)
	}
	a.samples = slices.DeleteFunc(a.samples, func(s sample) bool { return s.timeMs > timeMs+toleranceMs })
	return timeMs
}

func (a *Assembler) isJitter(differenceMs int64) bool {
	return max(differenceMs, -differenceMs) <= a.intervalMs/16
}

// getPhaseMs returns the timestamp that t would have in g. The codec predicts a channel's offset within its scan.
func (a *Assembler) getPhaseMs(t *tag, g *group) int64 {
	spreadMs := max(a.spreadMs, g.lastMs-g.firstMs)
	spreadMs += spreadMs / 4 // The tags that rarely change can lie outside the others.
	return min(max(t.phaseMs+g.advanceMs, g.lastMs-spreadMs), g.firstMs+spreadMs)
}
