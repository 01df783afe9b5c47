package alarm

import (
	"math"
	"slices"
)

// maxGapCount limits the gaps of one point; see point.limitGaps.
const maxGapCount = 16

// openEndMs is the endMs of a gap after which no live sample has arrived.
const openEndMs = math.MaxInt64

// sequel says what the samples after a gap make of an excursion that lasts until the gap's end.
type sequel uint8

const (
	// sequelUnknown is that of an open gap.
	sequelUnknown sequel = iota
	// sequelTiming means that the live on delay has been running since the gap's end.
	sequelTiming
	// sequelChained means that that delay continues in the next gap's detector.
	sequelChained
	// sequelEnded means that the excursion ends at sequelEndMs, without an alarm.
	sequelEnded
	// sequelRaised means that the excursion has its alarm.
	sequelRaised
)

// gap is the range of a stream's time, from cursorMs to endMs and without both, that no detector has seen.
// Backfill moves cursorMs, so a sample that arrives twice is evaluated once.
type gap struct {
	cursorMs, endMs int64
	// detector is as of cursorMs. If isOwed, it is active and its alarm, owed, is not raised yet.
	detector detector
	isOwed   bool
	owed     transition

	sequel      sequel
	sequelEndMs int64
	// followsAlarm means that the alarm was active at some time between the previous gap and cursorMs.
	followsAlarm bool
}

func (p *point) hasOpenGap() bool { return len(p.gaps) > 0 && p.gaps[len(p.gaps)-1].endMs == openEndMs }

// openGap starts a gap after the newest live sample.
func (p *point) openGap() {
	if last := len(p.gaps) - 1; last >= 0 && p.gaps[last].sequel == sequelTiming {
		p.gaps[last].sequel = sequelChained
	}
	p.gaps = append(p.gaps, gap{cursorMs: p.lastMs, endMs: openEndMs, detector: p.live, followsAlarm: p.wasActive})
	p.wasActive = p.live.isActive
}

// closeGap ends the open gap, or a new one, at the live sample with time endMs.
func (p *point) closeGap(endMs int64) {
	if !p.hasOpenGap() {
		p.openGap()
	}
	p.gaps[len(p.gaps)-1].endMs = endMs
	p.limitGaps()
}

// getSequel returns the sequel of a gap whose following samples have just made d return changes. ifTiming is
// the result while the on delay runs.
func getSequel(d *detector, changes []transition, ifTiming sequel) sequel {
	switch {
	case len(changes) > 0 && changes[0].isActive || d.isActive && !d.isTiming:
		return sequelRaised
	case !d.isActive && d.isTiming:
		return ifTiming
	}
	return sequelEnded
}

// updateSequel follows the live sample at timeMs. isFirst means that it has closed the newest gap.
func (p *point) updateSequel(r *recorder, isFirst bool, changes []transition, timeMs int64) {
	last := len(p.gaps) - 1
	if g := &p.gaps[last]; isFirst || g.sequel == sequelTiming {
		g.sequel, g.sequelEndMs = getSequel(&p.live, changes, sequelTiming), timeMs
		p.settleGap(r, last)
	}
}

// addHistoricSample evaluates a sample that is not the live value, if it lies within a gap. previousMs is the
// time of the stream's previous sample in the same frame, so that none lies between the two, or else 0.
func (p *point) addHistoricSample(r *recorder, sample *Sample, previousMs int64) {
	if sample.TimeMs > p.lastMs && !p.hasOpenGap() {
		p.openGap()
		defer p.limitGaps()
	}
	if index := slices.IndexFunc(p.gaps, func(g gap) bool {
		return g.cursorMs == previousMs && previousMs < g.endMs && g.endMs <= sample.TimeMs
	}); index >= 0 && previousMs != 0 {
		p.gaps[index].cursorMs = p.gaps[index].endMs
		p.settleGap(r, index)
	}
	index := slices.IndexFunc(p.gaps, func(g gap) bool { return sample.TimeMs < g.endMs })
	if index < 0 || sample.TimeMs <= p.gaps[index].cursorMs {
		return
	}
	g := &p.gaps[index]
	distanceMs := sample.TimeMs - g.cursorMs
	switch {
	case previousMs == g.cursorMs && distanceMs <= p.staleAfterMs:
		p.updateStep(distanceMs)
	case previousMs == g.cursorMs:
		g.detector.isTiming = false
	case !p.isAdjacent(distanceMs):
		p.splitGap(index, sample.TimeMs)
		defer p.limitGaps()
		index++
		g = &p.gaps[index]
	}
	g.cursorMs = sample.TimeMs
	var buffer [2]transition
	changes, _ := g.detector.addSample(buffer[:0], p.rule.Compiled, p.channel.Kind, sample)
	p.applyHistoricTransitions(r, g, changes)
	if index > 0 && p.gaps[index-1].sequel == sequelChained {
		previous := &p.gaps[index-1]
		previous.sequel, previous.sequelEndMs = getSequel(&g.detector, changes, sequelChained), sample.TimeMs
		p.settleGap(r, index)
		index--
	}
	p.settleGap(r, index)
}

// splitGap inserts, before gaps[index], its range up to timeMs, which backfill has skipped and can still bring.
// An owed alarm stays with the rest.
func (p *point) splitGap(index int, timeMs int64) {
	rest := &p.gaps[index]
	skipped := *rest
	skipped.endMs, skipped.sequel = timeMs, sequelChained
	skipped.isOwed = false
	rest.detector.isTiming, rest.followsAlarm = false, rest.detector.isActive
	p.gaps = slices.Insert(p.gaps, index, skipped)
}

func (p *point) applyHistoricTransitions(r *recorder, g *gap, changes []transition) {
	for _, change := range changes {
		if change.isActive {
			g.isOwed, g.owed = true, change
			g.followsAlarm = true
		} else {
			p.raiseOwed(r, g)
		}
	}
}

func (p *point) raiseOwed(r *recorder, g *gap) {
	if g.isOwed {
		g.isOwed = false
		p.raise(r, g.owed, true)
	}
}

// activateOwed raises the owed alarm of the open gap as an active one, because a live sample may never close
// that gap. The live detector continues the excursion, so it does not raise it again.
func (p *point) activateOwed(r *recorder) {
	if !p.hasOpenGap() || p.live.isActive {
		return
	}
	if g := &p.gaps[len(p.gaps)-1]; g.isOwed {
		g.isOwed = false
		p.live, p.wasActive = detector{isActive: true}, true
		p.applyTransition(r, g.owed, true)
	}
}

// settleGap raises the owed alarm of gaps[index] once the samples after the gap cannot raise it too. If no sample
// is missing, it passes an unfinished excursion on to those samples, and removes the gap.
func (p *point) settleGap(r *recorder, index int) {
	if index >= len(p.gaps) {
		return
	}
	if p.gaps[index].sequel == sequelEnded {
		p.raiseOwed(r, &p.gaps[index])
	}
	g := p.gaps[index]
	if g.sequel == sequelUnknown || g.cursorMs < g.endMs && !p.isAdjacent(g.endMs-g.cursorMs) {
		return
	}
	isPending := g.isOwed || g.detector.isTiming && !g.detector.isActive
	if g.isOwed {
		g.detector.sinceMs = g.owed.timeMs - p.rule.OnDelay.Milliseconds()
	}
	p.removeGap(index)
	hasRaised := isPending && p.continueExcursion(r, &g, index)
	if !isPending && g.detector.isActive && g.sequel == sequelChained {
		p.gaps[index].detector = detector{isActive: true}
	}
	if index > 0 && p.gaps[index-1].sequel == sequelChained {
		previous := &p.gaps[index-1]
		previous.sequel, previous.sequelEndMs = g.sequel, g.sequelEndMs
		if hasRaised {
			previous.sequel = sequelRaised
		}
	}
	if g.sequel == sequelChained {
		p.settleGap(r, index)
	}
	if index > 0 && p.gaps[index-1].sequel == sequelEnded {
		p.raiseOwed(r, &p.gaps[index-1])
	}
}

// continueExcursion joins the on delay of the finished gap g with its sequel, and reports whether it elapses.
// nextIndex is that of the gap after g.
func (p *point) continueExcursion(r *recorder, g *gap, nextIndex int) bool {
	var changes []transition
	switch g.sequel {
	case sequelTiming:
		p.live.sinceMs = g.detector.sinceMs
		changes = p.live.advance(nil, p.rule.Compiled, p.lastMs+1)
		for _, change := range changes {
			p.applyTransition(r, change, true)
		}
	case sequelChained:
		next := &p.gaps[nextIndex]
		next.detector.sinceMs = g.detector.sinceMs
		changes = next.detector.advance(nil, p.rule.Compiled, next.cursorMs+1)
		p.applyHistoricTransitions(r, next, changes)
	case sequelEnded:
		changes = g.detector.advance(nil, p.rule.Compiled, g.sequelEndMs)
		for _, change := range changes {
			p.raise(r, change, true)
		}
	}
	if len(changes) > 0 {
		p.markAlarmBefore(nextIndex)
	}
	return len(changes) > 0
}

// markAlarmBefore records an alarm between gaps[index], which need not exist yet, and the gap before it.
func (p *point) markAlarmBefore(index int) {
	if index < len(p.gaps) {
		p.gaps[index].followsAlarm = true
	} else {
		p.wasActive = true
	}
}

func (p *point) removeGap(index int) {
	if p.gaps[index].followsAlarm {
		p.markAlarmBefore(index + 1)
	}
	p.gaps = slices.Delete(p.gaps, index, index+1)
	if len(p.gaps) == 0 {
		p.gaps = nil
	}
}

// limitGaps merges the oldest two gaps without an alarm between them, since evaluating that range again
// raises nothing. If there are none, the stream has had an alarm after each gap, and the oldest is dropped.
func (p *point) limitGaps() {
	if len(p.gaps) <= maxGapCount {
		return
	}
	index := slices.IndexFunc(p.gaps[1:], func(g gap) bool { return !g.followsAlarm && !g.isOwed })
	if index < 0 {
		p.removeGap(0)
		return
	}
	earlier, later := &p.gaps[index], &p.gaps[index+1]
	earlier.endMs = later.endMs
	earlier.sequel, earlier.sequelEndMs = later.sequel, later.sequelEndMs
	p.removeGap(index + 1)
}
