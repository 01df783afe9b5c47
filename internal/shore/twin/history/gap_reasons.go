package history

// visitGaps divides the gap of the stretch that was measured last by reason. A hole absorbs up to
// gapThresholdMs on either side of it, which is the ordinary distance to the neighbouring samples.
func (c *coverage) visitGaps(measured stretch, visit func(Gap)) {
	whole := Gap{FromMs: measured.gapStartMs, ToMs: measured.endMs}
	c.divideGap(whole, func(h *hole) bool { return h.reason != GapNoData }, func(part Gap) {
		if part.Reason == GapNoData {
			c.divideGap(part, func(h *hole) bool { return h.reason == GapNoData && h.isUncertain }, visit)
		} else {
			visit(part)
		}
	})
}

// divideGap gives the parts of gap the reasons of the active holes that isSelected accepts, and otherwise GapNoData.
func (c *coverage) divideGap(gap Gap, isSelected func(*hole) bool, visit func(Gap)) {
	part := Gap{ToMs: gap.FromMs}
	for index := range c.active {
		missing := &c.active[index]
		if missing.maxMs < part.ToMs || missing.minMs >= gap.ToMs || !isSelected(missing) {
			continue
		}
		if missing.minMs-part.ToMs >= c.definition.gapThresholdMs {
			part = Gap{FromMs: part.ToMs, ToMs: missing.minMs}
			visit(part)
		}
		part = Gap{part.ToMs, min(missing.maxMs+1, gap.ToMs), missing.reason, missing.isUncertain}
		visit(part)
	}
	if gap.ToMs-part.ToMs >= c.definition.gapThresholdMs {
		part.Reason, part.IsUncertain = GapNoData, false
	}
	part.FromMs, part.ToMs = part.ToMs, gap.ToMs
	visit(part)
}
