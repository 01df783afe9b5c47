package check

import (
	"math"
	"slices"
)

// applyCorrections requires that each correction has the time and the value of a reading that can raise the excursion
// of its raise. A raise that moves to another excursion counts only at its new time. That is an edit's raise, or one
// that rows from another copy of a disk have separated from its correction.
func (c *alarmCheck) applyCorrections(raises []locatedRaise, canHaveCopies bool) {
	periods := c.numberCertainPeriods()
	for _, correction := range c.Corrections {
		indexes := slices.DeleteFunc(locateDelayEnd(c.raises, correction.TimeMs), func(index int) bool {
			return correction.HasValue && math.Abs(c.readings[index].number-correction.Value) > correction.Bound
		})
		isCorrected := false
		for index := 0; index < len(raises) && !isCorrected; index++ {
			raise := &raises[index]
			own := slices.DeleteFunc(slices.Clone(indexes), func(to int) bool {
				return !slices.ContainsFunc(raise.indexes, func(from int) bool {
					if correction.TimeMs > correction.RaisedMs {
						return c.canContinueEditRaise(from, to)
					}
					return periods[from] == periods[to]
				})
			})
			isMoved := correction.TimeMs > correction.RaisedMs
			if len(own) == 0 && !isMoved && canHaveCopies {
				own, isMoved = indexes, true
			}
			if isCorrected = raise.timeMs == correction.RaisedMs && len(own) > 0; !isCorrected {
				continue
			}
			if raise.timeMs = correction.TimeMs; isMoved {
				raise.indexes = own
				c.checkTransferRepeats(raises, index)
			}
		}
		if !isCorrected {
			c.fail("the readings do not justify %+v", correction)
		}
	}
}

// checkTransferRepeats refuses another raise within the former rule's excursion that the one at index has moved to.
// checkRepeats would take it for a raise by the only edit, although that has given its raise away.
func (c *alarmCheck) checkTransferRepeats(raises []locatedRaise, index int) {
	if len(c.Edits) != 1 {
		return
	}
	readings := c.revisionReadings[0][c.readings[raises[index].indexes[0]].index:]
	for _, r := range readings {
		if !r.isAbove || r.isReevaluated {
			return
		}
		for otherIndex, other := range raises {
			if otherIndex != index && !other.mayBeRepeat &&
				!slices.ContainsFunc(other.indexes, func(at int) bool { return c.readings[at].index != r.index }) {
				c.fail("it was raised again at %d, within one excursion", other.timeMs)
			}
		}
	}
}

// listContinuation returns, under the edited rule, the readings from the one that an edit has evaluated again at index
// from, through a later one of a former rule at index to. It is empty if the two are no such pair.
func (c *alarmCheck) listContinuation(from, to int) []ruleReading {
	live, later := &c.readings[from], &c.readings[to]
	if !live.isReevaluated || later.isReevaluated || later.revision >= live.revision || later.index < live.index {
		return nil
	}
	return c.revisionReadings[live.revision][live.index : later.index+1]
}

// canContinueEditRaise reports whether the site can have found no reading clear under the edited rule, from an edit's
// raise at index from to a former rule's at index to.
func (c *alarmCheck) canContinueEditRaise(from, to int) bool {
	readings := c.listContinuation(from, to)
	return len(readings) > 0 &&
		!slices.ContainsFunc(readings, func(r ruleReading) bool { return r.isDecisive && r.isClear })
}

// checkEditRepeats refuses an unmarked raise by the former rule of the excursion that the only edit has raised, if that
// stays above the edited threshold until then, and is over at the edit.
func (c *alarmCheck) checkEditRepeats(raises []locatedRaise) {
	if len(c.Edits) != 1 {
		return
	}
	for _, edit := range raises {
		if slices.ContainsFunc(edit.indexes, func(index int) bool { return !c.readings[index].isReevaluated }) {
			continue
		}
		for _, former := range raises {
			if !former.mayBeRepeat && !slices.ContainsFunc(former.indexes, func(to int) bool {
				return !c.mustContinueEditRaise(edit.indexes[0], to)
			}) && slices.ContainsFunc(former.indexes, func(to int) bool { return !c.readings[to].isReevaluated }) {
				c.fail("the raise at %d repeats that of the edit at %d", former.timeMs, edit.timeMs)
			}
		}
	}
}

// mustContinueEditRaise reports whether the readings from index from through index to are part of one excursion
// that lies before the edit. A reading at to that the edit can have evaluated again is no evidence against that.
func (c *alarmCheck) mustContinueEditRaise(from, to int) bool {
	if c.readings[to].isReevaluated {
		return c.readings[to].index > c.readings[from].index
	}
	isNotAbove := func(r ruleReading) bool { return !r.isDecisive || !r.isAbove }
	if readings := c.listContinuation(from, to); len(readings) < 2 || slices.ContainsFunc(readings, isNotAbove) {
		return false
	}
	for index := from; index < to; index++ {
		if !c.readings[index].isReevaluated && c.raises[index].isPossible() {
			// The edit's raise can stand for that one.
			return false
		}
	}
	edited := c.revisionReadings[1]
	first := slices.IndexFunc(edited, func(r ruleReading) bool { return !r.isReevaluated })
	return first < 0 || edited[first].isDecisive && edited[first].isClear && c.Edits[0].Rule.OffDelayMs == 0
}
