package alarm

import (
	"slices"

	"twinsync.example/twinsync/internal/shore/twin/position"
)

// descriptionEnd is to a datedDescription what formerRule.end is to a revision: the rows from end on were written at or
// after cluster time writtenMs, whatever their timestamps.
type descriptionEnd struct {
	end       position.Position
	writtenMs int64
}

// hasOpenDescription reports whether a former description of p's rule has no descriptionEnd.
func (p *point) hasOpenDescription() bool {
	former := p.rule.formerDescriptions
	return len(former) > 0 && (len(p.descriptionEnds) == 0 ||
		p.descriptionEnds[len(p.descriptionEnds)-1].writtenMs <= former[len(former)-1].untilMs)
}

// endDescriptions follows the news that the rows from end on were written after cluster time writtenMs.
func (p *point) endDescriptions(end position.Position, writtenMs int64) {
	for _, dated := range p.rule.formerDescriptions {
		count := len(p.descriptionEnds)
		if dated.untilMs < writtenMs && (count == 0 || p.descriptionEnds[count-1].writtenMs <= dated.untilMs) {
			p.descriptionEnds = append(p.descriptionEnds, descriptionEnd{end, dated.untilMs + 1})
		}
	}
	p.descriptionEnds = slices.Delete(p.descriptionEnds, 0, max(len(p.descriptionEnds)-maxFormerRuleCount, 0))
}

// findWrittenMs returns the earliest cluster time that p.descriptionEnds allow for the row before end, or 0.
func (p *point) findWrittenMs(end position.Position) (writtenMs int64) {
	for _, known := range p.descriptionEnds {
		if known.end.IsBefore(end) {
			writtenMs = known.writtenMs
		}
	}
	return writtenMs
}

// findFrameWrittenMs is findWrittenMs for the first row of the present frame.
func (e *evaluation) findFrameWrittenMs() int64 {
	return e.findWrittenMs(e.frameStart.WithIndex(e.frameStart.Index + 1))
}

func (c *coder) codeDescriptionEnd(known *descriptionEnd) {
	c.codePositions(&known.end)
	c.codeVarints(&known.writtenMs)
}
