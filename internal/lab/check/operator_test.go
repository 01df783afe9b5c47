package check

import (
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOperatorJournalViolations(t *testing.T) {
	name := AlarmName{Rule: "device", Device: "a"}
	// newJournal returns a raise, its acknowledgement, and 5 s out of service.
	newJournal := func() *OperatorJournal {
		final := ShownAlarm{Name: name, IsActive: true, IsUnacknowledged: true, RaiseSequence: 4}
		return &OperatorJournal{
			Commands: map[string]OperatorCommand{
				"seen": {SeenSequences: map[AlarmName]uint64{name: 1}}, "repair": {Device: "a", DurationMs: 5000},
			},
			Events: []OperatorEvent{
				{1, 1000, "raised", "", "", ShownAlarm{Name: name, IsActive: true, IsUnacknowledged: true}},
				{2, 2000, "acknowledged", "operator", "seen", ShownAlarm{Name: name, IsActive: true}},
				{
					3, 3000, "removed_from_service", "operator", "repair",
					ShownAlarm{Name: name, IsActive: true, OutOfServiceUntilMs: 8000},
				},
				{4, 8000, "returned_to_service", "", "", final},
			},
			FinalAlarms: []ShownAlarm{final}, EndMs: 20_000,
		}
	}
	for expected, change := range map[string]func(*OperatorJournal){
		"":                           func(*OperatorJournal) {},
		"covers raise 1":             func(j *OperatorJournal) { j.Commands["seen"].SeenSequences[name] = 0 },
		"did not name":               func(j *OperatorJournal) { clear(j.Commands["seen"].SeenSequences) },
		"no command has caused":      func(j *OperatorJournal) { delete(j.Commands, "seen") },
		"asked for 5000 ms":          func(j *OperatorJournal) { j.Events[2].TimeMs++ },
		"was out of service until":   func(j *OperatorJournal) { j.Events[3].TimeMs-- },
		"was still out of service":   func(j *OperatorJournal) { j.Events = j.Events[:3] },
		"an acknowledgement is owed": func(j *OperatorJournal) { j.Events[3].Alarm.IsUnacknowledged = false },
		"the site shows":             func(j *OperatorJournal) { j.FinalAlarms = nil },
	} {
		checker, journal := New(nil, Options{}), newJournal()
		change(journal)
		checker.CheckOperatorJournal(journal)
		examples := strings.Join(checker.examples, "\n")
		expect.Equal(t, "the violations "+examples+" include "+expected,
			strings.Contains(examples, expected) && (examples == "") == (expected == ""), true)
	}
}
