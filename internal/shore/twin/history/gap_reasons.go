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
	case h.reason == GapNoData:
		return rankNoReason
	case h.isLabel:
		return rankLabel
	}
	return rankMissingRows
}

// visitGaps divides the gap of the stretch that was measured last by reason. A hole absorbs the time up to a sample or
// another hole within gapThresholdMs of it, which is the ordinary distance between samples. So the reason at a time
// depends on nothing further away than that, which is all that a read sees beyond its range. A part that is lost for
// certain stays so, although a device can state the same rows again with rougher times.
func (c *coverage) visitGaps(measured stretch, visit func(Gap)) {
	gap := Gap{FromMs: measured.gapStartMs, ToMs: measured.endMs}
	isUncertainLoss := func(h hole) bool { return h.reason == GapLost && h.isUncertain }
	if !slices.ContainsFunc(c.active, isUncertainLoss) {
		c.divideGap(gap, c.lastMs+1, rankMissingRows, visit)
		return
	}
	certain := *c
	certain.active = slices.DeleteFunc(slices.Clone(c.active), isUncertainLoss)
	certain.divideGap(gap, c.lastMs+1, rankMissingRows, func(outer Gap) {
		if outer.Reason == GapLost {
			visit(outer)
			return
		}
		c.divideGap(gap, c.lastMs+1, rankMissingRows, func(part Gap) {
			part.FromMs, part.ToMs = max(part.FromMs, outer.FromMs), min(part.ToMs, outer.ToMs)
			if part.FromMs < part.ToMs {
				visit(part)
			}
		})
	})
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
