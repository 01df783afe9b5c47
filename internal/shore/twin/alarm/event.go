package alarm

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
	EventCommented
	EventRestored
	EventChattered
	EventSettled
	EventCorrected
	EventRemovedFromService
	EventReturnedToService
)

func (k EventKind) String() string {
	return [...]string{
		"raised", "cleared", "undetermined", "determined", "acknowledged", "shelved", "unshelved", "suppressed",
		"unsuppressed", "removed", "rule_set", "rule_removed", "commented", "restored", "chattered", "settled",
		"corrected", "removed_from_service", "returned_to_service",
	}[k]
}

// Event is one entry of the journal.
type Event struct {
	// Sequence counts the site's events from 1. It skips ahead only at an EventRestored.
	Sequence uint64
	// TimeMs is the cluster time of the log entry. EffectiveMs is the readings' time if they caused the event.
	TimeMs, EffectiveMs int64
	Kind                EventKind
	// Alarm is as of after the event.
	Alarm Alarm
	Author
	// Summary holds the transitions of an EventChattered or EventSettled.
	Summary Summary
}

// Author names who gave a Command, and why.
type Author struct {
	Token, Comment string
}
