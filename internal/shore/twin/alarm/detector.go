package alarm

import (
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// detector applies a rule's thresholds and delays to consecutive samples. A reading holds until the next
// one, so the result does not depend on decimation, which sends every crossing of a guard.
type detector struct {
	isActive bool
	// isTiming means that every sample from sinceMs on demands the opposite of isActive.
	isTiming bool
	sinceMs  int64
	// value and bound are those of the newest sample that started or continued the on delay.
	value, bound float64
}

// transition is a change of detector.isActive.
type transition struct {
	isActive     bool
	timeMs       int64
	value, bound float64
}

// getDeadlineMs returns the end of the running delay.
func (d *detector) getDeadlineMs(rule *alarmrule.Compiled) int64 {
	if d.isActive {
		return d.sinceMs + rule.OffDelay.Milliseconds()
	}
	return d.sinceMs + rule.OnDelay.Milliseconds()
}

// advance appends the transition of a delay that ends before timeMs.
func (d *detector) advance(dst []transition, rule *alarmrule.Compiled, timeMs int64) []transition {
	if !d.isTiming || d.getDeadlineMs(rule) >= timeMs {
		return dst
	}
	deadlineMs := d.getDeadlineMs(rule)
	d.isActive, d.isTiming = !d.isActive, false
	return append(dst, transition{d.isActive, deadlineMs, d.value, d.bound})
}

// addSample appends at most two transitions. The Cause says why sample decides nothing; that stops the delay.
func (d *detector) addSample(
	dst []transition, rule *alarmrule.Compiled, kind schema.Kind, sample *Sample,
) ([]transition, Cause) {
	dst = d.advance(dst, rule, sample.TimeMs)
	if sample.Quality != schema.Good {
		d.isTiming = false
		return dst, CauseBadQuality
	}
	threshold := rule.Set
	if d.isActive {
		threshold = rule.Hold
	}
	canHold, canFail := threshold.Evaluate(kind, sample.Value, sample.Bound)
	switch {
	case canHold && canFail:
		d.isTiming = false
		return dst, CauseStraddle
	case canHold == d.isActive:
		d.isTiming = false
		return dst, CauseNone
	case !d.isTiming:
		d.isTiming, d.sinceMs = true, sample.TimeMs
	}
	if !d.isActive {
		d.value, d.bound = convertValue(kind, sample.Value), sample.Bound
	}
	return d.advance(dst, rule, sample.TimeMs+1), CauseNone
}

func convertValue(kind schema.Kind, value schema.Value) float64 {
	switch kind {
	case schema.Int:
		return float64(int64(value))
	case schema.Uint:
		return float64(uint64(value))
	}
	return value.Float()
}
