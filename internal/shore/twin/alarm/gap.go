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
	// isMerged means that the gap includes ranges that were seen, which backfill can skip.
	isMerged bool
}

func (p *point) hasOpenGap() bool { return len(p.gaps) > 0 && p.gaps[len(p.gaps)-1].endMs == openEndMs }

// openGap starts a gap after the newest live sample.
func (p *point) openGap(r *recorder) {
	if last := len(p.gaps) - 1; last >= 0 && p.gaps[last].sequel == sequelTiming {
		p.gaps[last].sequel, p.gaps[last].sequelEndMs = sequelEnded, p.lastMs+1
		p.settleGap(r, last)
	}
	p.gaps = append(p.gaps, gap{cursorMs: p.lastMs, endMs: openEndMs, detector: p.live, followsAlarm: p.wasActive})
	p.wasActive = p.live.isActive
	p.limitGaps()
}

// closeGap ends the open gap, or a new one, at the live sample with time endMs.
func (p *point) closeGap(r *recorder, endMs int64) {
	if !p.hasOpenGap() {
		p.openGap(r)
	}
	p.gaps[len(p.gaps)-1].endMs = endMs
}

// updateSequel follows the live sample at timeMs. isFirst means that it has closed the newest gap.
func (p *point) updateSequel(r *recorder, isFirst, hasRaised bool, timeMs int64) {
	last := len(p.gaps) - 1
	g := &p.gaps[last]
	switch {
	case !isFirst && g.sequel != sequelTiming:
		return
	case hasRaised || p.live.isActive && !p.live.isTiming:
		g.sequel = sequelRaised
	case !p.live.isActive && p.live.isTiming:
		g.sequel = sequelTiming
	default:
		g.sequel, g.sequelEndMs = sequelEnded, timeMs
	}
	p.settleGap(r, last)
}

// addHistoricSample evaluates a sample that is not the live value, if it lies within a gap.
func (p *point) addHistoricSample(r *recorder, sample *Sample) {
	if sample.TimeMs > p.lastMs && !p.hasOpenGap() {
		p.openGap(r)
	}
	index := slices.IndexFunc(p.gaps, func(g gap) bool { return sample.TimeMs < g.endMs })
	if index < 0 || sample.TimeMs <= p.gaps[index].cursorMs {
		return
	}
	g := &p.gaps[index]
	skipped, distanceMs := *g, sample.TimeMs-g.cursorMs
	// Live frames can still be in flight before the first sample of an open gap.
	isStrict := g.isMerged || g.cursorMs == p.lastMs
	hasSkipped := distanceMs > p.staleAfterMs || isStrict && !p.isAdjacent(distanceMs)
	if hasSkipped {
		g.detector.isTiming, g.followsAlarm = false, g.detector.isActive
	} else {
		p.stepMs = min(p.stepMs, distanceMs)
	}
	g.cursorMs = sample.TimeMs
	var buffer [2]transition
	changes, _ := g.detector.addSample(buffer[:0], p.rule.Compiled, p.channel.Kind, sample)
	for _, change := range changes {
		if change.isActive {
			g.isOwed, g.owed = true, change
			g.followsAlarm = true
		} else {
			p.raiseOwed(r, g)
		}
	}
	if hasSkipped {
		// The skipped range can still arrive. An owed alarm stays with the rest of the gap.
		skipped.endMs, skipped.isOwed = sample.TimeMs, false
		skipped.sequel, skipped.sequelEndMs = sequelEnded, sample.TimeMs
		if g.detector.isActive {
			skipped.sequel = sequelRaised
		}
		p.gaps = slices.Insert(p.gaps, index, skipped)
		index++
	}
	p.settleGap(r, index)
	p.limitGaps()
}

func (p *point) raiseOwed(r *recorder, g *gap) {
	if g.isOwed {
		g.isOwed = false
		p.raise(r, g.owed, true)
	}
}

// settleGap raises the owed alarm of gaps[index] once the samples after the gap cannot raise it too, and
// removes the gap if no sample is missing.
func (p *point) settleGap(r *recorder, index int) {
	g := &p.gaps[index]
	if g.sequel == sequelEnded {
		p.raiseOwed(r, g)
	}
	if g.sequel == sequelUnknown || g.cursorMs < g.endMs && !p.isAdjacent(g.endMs-g.cursorMs) {
		return
	}
	isTiming := g.detector.isTiming && !g.detector.isActive
	switch {
	case g.sequel == sequelTiming && g.isOwed:
		// The live detector takes the excursion over, with its true start.
		p.live.sinceMs = g.owed.timeMs - p.rule.OnDelay.Milliseconds()
	case g.sequel == sequelTiming && isTiming:
		p.live.sinceMs = g.detector.sinceMs
	case g.sequel == sequelEnded && isTiming:
		for _, change := range g.detector.advance(nil, p.rule.Compiled, g.sequelEndMs) {
			g.followsAlarm = true
			p.raise(r, change, true)
		}
	}
	p.removeGap(index)
}

func (p *point) removeGap(index int) {
	if index+1 < len(p.gaps) {
		p.gaps[index+1].followsAlarm = p.gaps[index+1].followsAlarm || p.gaps[index].followsAlarm
	} else {
		p.wasActive = p.wasActive || p.gaps[index].followsAlarm
	}
	if p.gaps = slices.Delete(p.gaps, index, index+1); len(p.gaps) == 0 {
		p.gaps = nil
	}
}

// limitGaps merges the oldest two gaps without an alarm between them, since evaluating that range again
// raises nothing. If there are none, the stream has had an alarm after each gap, and the oldest is dropped.
func (p *point) limitGaps() {
	if len(p.gaps) <= maxGapCount {
		return
	}
	index := slices.IndexFunc(p.gaps[1:], func(g gap) bool { return !g.followsAlarm })
	if index < 0 {
		p.removeGap(0)
		return
	}
	earlier, later := &p.gaps[index], &p.gaps[index+1]
	earlier.endMs, earlier.isMerged = later.endMs, true
	earlier.sequel, earlier.sequelEndMs = later.sequel, later.sequelEndMs
	p.removeGap(index + 1)
}
