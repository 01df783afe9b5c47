package history

import "slices"

// The ranks of holes. A hole gives its reason only to the parts of a gap that none of a lower rank explains.
const (
	rankMissingRows = iota
	rankLabel
	rankCrash
	rankNoReason
)

func (h *hole) getRank() int {
	switch {
	case h.reason == GapNoData && h.isUncertain:
		return rankCrash
	case h.reason == GapNoData || h.horizonMs != 0:
		return rankNoReason
	case h.isLabel:
		return rankLabel
	}
	return rankMissingRows
}

func (h *hole) isLoss(isUncertain bool) bool {
	return h.reason == GapLost && h.isUncertain == isUncertain
}

// visitGaps divides the gap of the stretch that was measured last by reason. A hole absorbs the time up to a sample or
// another hole within gapThresholdMs of it, which is the ordinary distance between samples. So the reason at a time
// depends on nothing further away than that, which is all that a read sees beyond its range.
func (c *coverage) visitGaps(measured stretch, visit func(Gap)) {
	trimmed := *c
	if slices.ContainsFunc(c.active, func(h hole) bool { return h.isLoss(true) }) {
		trimmed.active = c.trimUncertainLosses(measured.endMs)
	}
	// The lost rows of a lane need not have had a sample of a channel of which none was due.
	mayBeComplete := c.hasSample && measured.endMs-c.lastMs <= c.definition.intervalMs*3/2
	trimmed.divideGap(Gap{FromMs: measured.gapStartMs, ToMs: measured.endMs}, c.lastMs+1, rankMissingRows,
		func(part Gap) {
			part.IsUncertain = part.IsUncertain || part.Reason == GapLost && mayBeComplete
			visit(part)
		})
}

// trimUncertainLosses returns the active holes before the sample at endMs. A device can state the rows of a certain
// loss again with rougher times, so an uncertain loss gives up the gap of each certain one that it overlaps.
func (c *coverage) trimUncertainLosses(endMs int64) (holes []hole) {
	for _, whole := range c.active {
		rest := whole
		for index := 0; whole.isLoss(true) && index < len(c.active); index++ {
			certain := &c.active[index]
			if !certain.isLoss(false) || certain.getRank() != whole.getRank() ||
				!certain.overlaps(whole.minMs, whole.maxMs+1) {
				continue
			}
			earlier, absorbed := rest, c.findAbsorbedTimes(certain, endMs)
			earlier.maxMs, rest.minMs = min(rest.maxMs, absorbed.minMs-1), max(rest.minMs, absorbed.maxMs+1)
			holes = append(holes, earlier)
		}
		holes = append(holes, rest)
	}
	holes = slices.DeleteFunc(holes, func(h hole) bool { return h.minMs > h.maxMs })
	sortHoles(holes)
	return holes
}

// findAbsorbedTimes returns the times of certain, a loss, and those next to it that the certain losses absorb.
func (c *coverage) findAbsorbedTimes(certain *hole, endMs int64) timeRange {
	previousMs, nextMs, isNextPending := c.lastMs, endMs, false
	for index := range c.active {
		other := &c.active[index]
		if other.isLoss(true) || other.getRank() > certain.getRank() {
			continue
		}
		if other.minMs < certain.minMs {
			previousMs = max(previousMs, other.maxMs)
		}
		if other.maxMs > certain.maxMs && other.minMs < nextMs {
			nextMs, isNextPending = other.minMs, other.reason == GapPending
		}
	}
	absorbed := certain.timeRange
	if absorbed.minMs-previousMs <= c.definition.gapThresholdMs {
		absorbed.minMs = min(absorbed.minMs, previousMs+1)
	}
	if nextMs-absorbed.maxMs <= c.definition.gapThresholdMs && !isNextPending {
		absorbed.maxMs = max(absorbed.maxMs, nextMs-1)
	}
	return absorbed
}

// divideGap gives the parts of gap the reasons of the active holes from rank on, and otherwise GapNoData.
// previousEndMs follows the sample or the hole before gap.
func (c *coverage) divideGap(gap Gap, previousEndMs int64, rank int, visit func(Gap)) {
	if rank == rankNoReason {
		visit(gap)
		return
	}
	part, hasHole := Gap{ToMs: gap.FromMs}, false
	for index := range c.active {
		missing := &c.active[index]
		if missing.maxMs < previousEndMs || missing.minMs >= gap.ToMs || missing.getRank() != rank {
			continue
		}
		if missing.minMs > part.ToMs && missing.minMs-previousEndMs >= c.definition.gapThresholdMs {
			c.divideGap(Gap{FromMs: part.ToMs, ToMs: missing.minMs}, previousEndMs, rank+1, visit)
			part.ToMs = missing.minMs
		}
		previousEndMs, hasHole = min(missing.maxMs+1, gap.ToMs), true
		part = Gap{part.ToMs, max(previousEndMs, part.ToMs), missing.reason, missing.isUncertain}
		visit(part)
	}
	if hasHole && gap.ToMs-previousEndMs < c.definition.gapThresholdMs {
		visit(Gap{part.ToMs, gap.ToMs, part.Reason, part.IsUncertain})
	} else {
		c.divideGap(Gap{FromMs: part.ToMs, ToMs: gap.ToMs}, previousEndMs, rank+1, visit)
	}
}
