package check

import (
	"fmt"
	"math"
)

// AlarmEdit replaces a stream's rule for the readings with timestamps after AfterMs. Rule is nil if it does not select
// the stream.
type AlarmEdit struct {
	AfterMs int64
	Rule    *AlarmRule
}

func (e AlarmEdit) String() string { return fmt.Sprintf("%+v after %d", e.Rule, e.AfterMs) }

// isClearOfExclusion reports whether the clear at transitionIndex has the time of an edit that takes the stream out of
// its rule, or follows a raise that can have been recorded while the stream was out of it.
func (j *AlarmJournal) isClearOfExclusion(transitionIndex int) bool {
	timeMs := j.Transitions[transitionIndex].TimeMs
	isExcluded, excludedFromMs := false, int64(0)
	for _, edit := range j.Edits {
		if edit.AfterMs <= timeMs && isExcluded != (edit.Rule == nil) {
			isExcluded, excludedFromMs = !isExcluded, edit.AfterMs
		}
	}
	if !isExcluded || transitionIndex == 0 {
		return false
	}
	previous := j.Transitions[transitionIndex-1]
	return timeMs == excludedFromMs || previous.IsRaised && previous.MaxRecordedMs >= excludedFromMs
}

// applyEdits replaces the readings and delays of c by those under c.Edits. A reading that can be the fresh live value
// at a later edit appears again under that edit, as an uncertain one: at its own position, and at each edit up to
// that one.
func (c *alarmCheck) applyEdits(truth *Truth, channel int, history []Sample) {
	edits := append([]AlarmEdit{{AfterMs: math.MinInt64, Rule: &c.Rule}}, c.Edits...)
	// first holds each reading's own revision, and last the latest one that can evaluate it.
	first, last := make([]int, len(c.readings)), make([]int, len(c.readings))
	var newestMs int64
	for index, r := range c.readings {
		newestMs = max(newestMs, r.timeMs)
		staleAfter := truth.getStaleAfter(channel, r.timeMs, c.options.LagLimits)
		staleAtMs := r.timeMs + staleAfter.Milliseconds() + staleMarginMs
		for revision, edit := range edits {
			if edit.AfterMs < newestMs {
				first[index] = revision
			}
			if edit.AfterMs < max(newestMs, staleAtMs) {
				last[index] = revision
			}
		}
	}
	revisions := make([]alarmCheck, len(edits))
	for revision, edit := range edits {
		// No reading is above or clear of NaN.
		journal := AlarmJournal{Rule: AlarmRule{Threshold: math.NaN(), ClearThreshold: math.NaN()}}
		if journal.GuardedFromMs = c.GuardedFromMs; edit.Rule != nil {
			journal.Rule = *edit.Rule
		}
		readings := c.listRuleReadings(truth, channel, history, &journal)
		for index := range readings {
			r := &readings[index]
			// A live frame at nominal bounds can precede the edit's guards. Its samples are final.
			distance := min(math.Abs(r.number-journal.Rule.Threshold), math.Abs(r.number-journal.Rule.ClearThreshold))
			bound := truth.Channels[channel].Bound
			if r.mayBeLost {
				// So is a widened sample whose row a fault has destroyed.
				bound = truth.Channels[channel].MaxBound
			}
			r.isReevaluated, r.isExcluded = first[index] != revision, edit.Rule == nil
			r.revision, r.index, r.isDecisive = revision, index, r.isCertain && !r.mayBeLost && distance > 2*bound
			if r.isReevaluated || revision > 0 && distance <= 2*bound {
				r.isCertain = false
			}
			// A delay can start at any fresh value, because decimation can omit the further readings before the edit.
			canStartDelay := first[index] < revision && revision <= last[index]
			if index+1 < len(readings) && first[index+1] != revision && !canStartDelay {
				r.minHoldMs, r.maxHoldMs, r.mayRestart, r.mustRestart = 0, 0, true, true
			}
		}
		revisions[revision].setReadings(readings, &journal.Rule)
		c.revisionReadings = append(c.revisionReadings, readings)
	}
	c.readings, c.raises, c.clears = nil, nil, nil
	appendReading := func(revision, index int) {
		r := &revisions[revision]
		c.readings = append(c.readings, r.readings[index])
		c.raises, c.clears = append(c.raises, r.raises[index]), append(c.clears, r.clears[index])
	}
	for revision := range revisions {
		for index := range first {
			for later := revision; first[index] <= revision && later <= last[index]; later++ {
				appendReading(later, index)
			}
		}
	}
}
