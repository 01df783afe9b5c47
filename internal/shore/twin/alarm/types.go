// Package alarm is the deterministic alarm state machine of one site. It takes frames, commands and cluster
// time as arguments, and returns the events of the journal. docs/alarms.md describes its behaviour.
//
// A point is one rule on one stream. Its live samples drive a detector. While backfill has yet to bring samples
// that this detector has missed, a replay follows it in order and raises the late alarms.
package alarm

import (
	"cmp"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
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
)

func (s State) String() string {
	return [...]string{
		"normal", "returned", "acknowledged", "unacknowledged", "undetermined", "shelved", "suppressed",
	}[s]
}

// Cause states why a condition is undetermined.
type Cause uint8

// The causes, which are those of a watched condition.
const (
	CauseNone Cause = iota
	CauseStraddle
	CauseStale
	CauseBadQuality
	CauseDecimated
	CauseOtherUnit
)

func (c Cause) String() string {
	return [...]string{"", "straddle", "stale", "bad_quality", "decimated", "other_unit"}[c]
}

// Status is the part of an Alarm that events change.
type Status struct {
	IsActive, IsUnacknowledged, IsSuppressed bool
	Cause                                    Cause
	// ShelvedUntilMs is a cluster time, or 0 if the alarm is not shelved.
	ShelvedUntilMs int64
	// Raise is zero until the alarm is first raised.
	Raise Raise
}

// Raise describes an EventRaised.
type Raise struct {
	Sequence uint64
	// TimeMs is the readings' time at which the on delay ended.
	TimeMs int64
	IsLate bool
	// Value and Bound are those of the newest sample that met the condition.
	Value, Bound float64
}

// GetState returns the highest State that applies.
func (s *Status) GetState() State {
	switch {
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

// IsSilenced reports whether the alarm is shelved or suppressed. It then needs no acknowledgement.
func (s *Status) IsSilenced() bool { return s.IsSuppressed || s.ShelvedUntilMs != 0 }

// Alarm is one rule's status for one stream. Channel is empty in a built-in alarm, and Device too in that
// of the link.
type Alarm struct {
	Rule, Device, Channel    string
	Condition, Message, Unit string
	Severity                 alarmrule.Severity
	Status
}

// CompareUrgency orders alarms as an operator's list does.
func CompareUrgency(a, b Alarm) int {
	getRank := func(status *Status) int {
		switch {
		case status.IsUnacknowledged:
			return 0
		case status.IsSilenced():
			return 3
		case status.IsActive:
			return 1
		}
		return 2
	}
	return cmp.Or(cmp.Compare(getRank(&a.Status), getRank(&b.Status)), cmp.Compare(b.Severity, a.Severity),
		cmp.Compare(b.Raise.Sequence, a.Raise.Sequence))
}

// EventKind is the kind of change that an Event records.
type EventKind uint8

// The kinds of Event; see AlarmEventKind in the API.
const (
	EventRaised EventKind = iota
	EventCleared
	EventUndetermined
	EventDetermined
	EventAcknowledged
	EventShelved
	EventUnshelved
	EventSuppressed
	EventUnsuppressed
	EventRemoved
	EventRuleSet
	EventRuleRemoved
)

func (k EventKind) String() string {
	return [...]string{
		"raised", "cleared", "undetermined", "determined", "acknowledged", "shelved", "unshelved", "suppressed",
		"unsuppressed", "removed", "rule_set", "rule_removed",
	}[k]
}

// Event is one entry of the journal.
type Event struct {
	// Sequence counts the site's events from 1.
	Sequence uint64
	// TimeMs is the cluster time of the log entry. EffectiveMs is the readings' time if they caused the event.
	TimeMs, EffectiveMs int64
	Kind                EventKind
	// Alarm is as of after the event.
	Alarm Alarm
	Author
}

// Author names who gave a Command, and why.
type Author struct {
	Token, Comment string
}

// Frame holds decoded rows of one lane. Bounds must be set in Rows.
type Frame struct {
	Schema     *schema.Schema
	Priority   schema.Priority
	Rows       *schema.RowTable
	Parameters *schema.Parameters
	// TimestampScope changes with each start of the device.
	TimestampScope uint32
	// IsBackfill, InstallationID and Tags matter only in a historic frame.
	IsBackfill     bool
	InstallationID uint64
	Tags           []protocol.RowTag
	// TimeMs is the cluster time of the log entry.
	TimeMs int64
}

// Sample is one reading of a stream.
type Sample struct {
	TimeMs  int64
	Value   schema.Value
	Bound   float64
	Quality schema.Quality
	// scope is the TimestampScope of the frame.
	scope uint32
}
