package live

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema/condition"
)

// Verdict is a condition's result for one stream. Cursors store its values.
type Verdict uint8

// The results of a condition.
const (
	VerdictStale Verdict = iota
	verdictBadQuality
	verdictStraddle
	verdictTrue
	verdictFalse
	VerdictDecimated
	VerdictOtherUnit
	verdictHeld
	// MaxVerdict is the highest one.
	MaxVerdict = verdictHeld
)

// NewResult returns the message for the verdict v on stream. value may be nil.
func (v Verdict) NewResult(stream string, value *apiv1.Value) *apiv1.ConditionResult {
	result := &apiv1.ConditionResult{Stream: stream, Truth: apiv1.Truth_TRUTH_UNDETERMINED, Value: value}
	switch v {
	case VerdictStale:
		result.Cause = apiv1.Cause_CAUSE_STALE
	case verdictBadQuality:
		result.Cause = apiv1.Cause_CAUSE_BAD_QUALITY
	case verdictStraddle:
		result.Cause = apiv1.Cause_CAUSE_STRADDLE
	case VerdictDecimated:
		result.Cause = apiv1.Cause_CAUSE_DECIMATED
	case VerdictOtherUnit:
		result.Cause = apiv1.Cause_CAUSE_OTHER_UNIT
	case verdictHeld:
		result.Cause = apiv1.Cause_CAUSE_HELD
	case verdictTrue:
		result.Truth = apiv1.Truth_TRUTH_TRUE
	case verdictFalse:
		result.Truth = apiv1.Truth_TRUTH_FALSE
	}
	return result
}

// NewRemovedResult returns the result for a stream that has left its device's channel list.
func NewRemovedResult(stream string) *apiv1.ConditionResult {
	return &apiv1.ConditionResult{
		Stream: stream, Truth: apiv1.Truth_TRUTH_UNDETERMINED, Cause: apiv1.Cause_CAUSE_REMOVED,
	}
}

// EvaluateWatchedValue is EvaluateValue for a result that stands for every reading until the next one.
// guards holds the applied guard thresholds of the stream.
func (s *Site) EvaluateWatchedValue(c *condition.Condition, value *StreamValue, guards []float64, nowMs int64) Verdict {
	verdict := s.EvaluateValue(c, value, nowMs)
	if value.Decimated && verdict != VerdictStale && verdict != verdictBadQuality && verdict != VerdictOtherUnit &&
		!value.Channel.SendsCrossings(c.GetThreshold(), guards) {
		return VerdictDecimated
	}
	return verdict
}

// EvaluateValue evaluates c for value at cluster time nowMs.
func (s *Site) EvaluateValue(c *condition.Condition, value *StreamValue, nowMs int64) Verdict {
	if !c.AppliesTo(value.Channel.Unit) {
		return VerdictOtherUnit
	}
	if s.isStale(value, nowMs) {
		return VerdictStale
	}
	if !value.Quality.IsGood() {
		return verdictBadQuality
	}
	if c.RejectsHeld(value.Quality) {
		return verdictHeld
	}
	switch canHold, canFail := c.Evaluate(value.Channel.Kind, value.Value.Value, value.Bound); {
	case !canFail:
		return verdictTrue
	case !canHold:
		return verdictFalse
	}
	return verdictStraddle
}
