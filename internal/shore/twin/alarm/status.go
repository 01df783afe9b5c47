package alarm

import (
	"cmp"
	"math"

	"twinsync.example/twinsync/internal/schema/alarmrule"
)

// State is what an operator sees of an Alarm. Where several apply, the highest does.
type State uint8

// The states of ISA-18.2, and StateUndetermined.
const (
	StateNormal State = iota
	StateReturned
	StateAcknowledged
	StateUnacknowledged
	StateUndetermined
	StateShelved
	StateSuppressed
	StateOutOfService
)

func (s State) String() string {
	return [...]string{
		"normal", "returned", "acknowledged", "unacknowledged", "undetermined", "shelved", "suppressed",
		"out_of_service",
	}[s]
}

// Cause states why a condition is undetermined.
type Cause uint8

// The causes, of which all but the last two are those of a watched condition.
const (
	CauseNone Cause = iota
	CauseStraddle
	CauseStale
	CauseBadQuality
	CauseDecimated
	CauseOtherUnit
	CauseHeld
	// CauseOtherRevision means that the device lacks the rule's planned channel, or computes another expression.
	CauseOtherRevision
	// CauseInterrupted means that missing readings keep a delay from ending; see interrupted_delay.go.
	CauseInterrupted
	maxCause = CauseInterrupted
)

func (c Cause) String() string {
	return [...]string{
		"", "straddle", "stale", "bad_quality", "decimated", "other_unit", "held", "other_revision", "interrupted",
	}[c]
}

// Status is the part of an Alarm that events change.
type Status struct {
	IsActive, IsUnacknowledged, IsSuppressed bool
	// IsChattering means that the journal summarizes the alarm's transitions. Only an Alarm has it set.
	IsChattering bool
	Cause        Cause
	// ShelvedUntilMs is a cluster time, or 0 if the alarm is not shelved.
	ShelvedUntilMs int64
	// OutOfServiceUntilMs is the same for the alarm's device. Only an Alarm has it set.
	OutOfServiceUntilMs int64
	// Raise is zero until the alarm is first raised.
	Raise Raise
	// NoticeSequence is that of the last event that demanded an acknowledgement: a raise, or the end of silencing or
	// of chatter.
	NoticeSequence uint64
}

// Raise describes an EventRaised.
type Raise struct {
	// Sequence is that of the last EventRaised, or of a later event that demanded an acknowledgement.
	Sequence uint64
	// TimeMs is the readings' time at which the on delay ended.
	TimeMs int64
	IsLate bool
	// Value and Bound are those of the newest reading at TimeMs. Bound is infinite unless HasValue.
	Value, Bound float64
	// FormerCondition is that of the revision which has raised the alarm, or empty while that is the rule's.
	FormerCondition string
	// former is zero unless an edit has replaced the raise's description. An Alarm has it in its own fields instead.
	former description
}

// unknownBound is the bound of a reading that decimation has omitted.
var unknownBound = math.Inf(1)

// HasValue reports whether shore has the reading at r.TimeMs.
func (r *Raise) HasValue() bool { return r.Bound != unknownBound }

// GetState returns the highest State that applies.
func (s *Status) GetState() State {
	switch {
	case s.OutOfServiceUntilMs != 0 && (s.IsActive || s.Cause != CauseNone):
		return StateOutOfService
	case s.IsSuppressed:
		return StateSuppressed
	case s.ShelvedUntilMs != 0:
		return StateShelved
	case s.Cause != CauseNone:
		return StateUndetermined
	case s.IsActive && s.IsUnacknowledged:
		return StateUnacknowledged
	case s.IsActive:
		return StateAcknowledged
	case s.IsUnacknowledged:
		return StateReturned
	}
	return StateNormal
}

// IsSilenced reports whether the alarm is shelved, suppressed or out of service. It needs no acknowledgement
// meanwhile.
func (s *Status) IsSilenced() bool {
	return s.IsSuppressed || s.ShelvedUntilMs != 0 || s.OutOfServiceUntilMs != 0
}

// Alarm is one rule's status for one stream. Channel is empty in a built-in alarm, and Device too in that
// of the link.
type Alarm struct {
	Rule, Device, Channel    string
	Condition, Message, Unit string
	Severity                 alarmrule.Severity
	Status
}

// GetRaiseCondition returns the condition that a.Raise met.
func (a *Alarm) GetRaiseCondition() string { return cmp.Or(a.Raise.FormerCondition, a.Condition) }

// GetUrgencyRank returns the first key of CompareUrgency.
func GetUrgencyRank(isActive, isUnacknowledged, isSilenced bool) int {
	switch {
	case isUnacknowledged:
		return 0
	case isSilenced:
		return 3
	case isActive:
		return 1
	}
	return 2
}

// CompareUrgency orders alarms as an operator's list does.
func CompareUrgency(a, b *Alarm) int {
	getRank := func(s *Status) int { return GetUrgencyRank(s.IsActive, s.IsUnacknowledged, s.IsSilenced()) }
	if order := cmp.Or(cmp.Compare(getRank(&a.Status), getRank(&b.Status)), cmp.Compare(b.Severity, a.Severity),
		cmp.Compare(b.Raise.Sequence, a.Raise.Sequence)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Rule, b.Rule))
}
