//go:build faults

package endtoend_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// peakThreshold is within the bound of a speed of device a, so only a guard decides the rule.
const peakThreshold = 6.05

// summaryInterval is how long the journal can lack the raises of an alarm that chatters.
const summaryInterval = time.Minute

// journalEvent holds the fields of an alarm event that the upgrade test compares.
type journalEvent struct {
	Sequence, Comment string
	// Kind is a number if the client does not know it.
	Kind          any
	EffectiveTime time.Time
	Alarm         struct{ Rule, Stream, State string }
}

// upgradedAlarms follows the rules that a release has set. Its methods do nothing for the first release.
type upgradedAlarms struct {
	*upgradedSite
	// guardedFrom is a time after which device a applies the guards, and journal what the release has recorded.
	guardedFrom time.Time
	journal     []journalEvent
}

// setAlarms sets the rule "peak", which device a raises often, and acknowledges the rule "always" of device c.
func (s *upgradedSite) setAlarms() *upgradedAlarms {
	if !s.isFirst {
		s.waitForOutput(s.released, "alarm", "rule", "set", "peak", fmt.Sprint("fenmark/a/speed > ", peakThreshold))
		s.waitForOutput(s.released, "alarm", "rule", "set", "always", "fenmark/c/speed > -1")
		waitUntil(s, func() error {
			output := s.waitForOutput(s.released, "alarm", "acknowledge", "fenmark/c/speed", "--comment", "inspected")
			return findText(string(output), "Changed 1 alarm")
		})
		waitUntil(s, func() error {
			return findText(string(s.waitForOutput(s.released, "guard", "list")), "applied  peak")
		})
	}
	return &upgradedAlarms{upgradedSite: s, guardedFrom: s.getNextSecond()}
}

func (a *upgradedAlarms) listEvents(program string) (events []journalEvent) {
	for line := range bytes.Lines(a.waitForOutput(program, "alarm", "journal", "--json")) {
		var event journalEvent
		expect.NoError(a, json.Unmarshal(line, &event))
		events = append(events, event)
	}
	return events
}

// listRaisedRows returns the row of each raise of the rule "peak" before end. The rule chatters after about 30 s, and
// the journal then has its raises in summaries.
func (a *upgradedAlarms) listRaisedRows(end time.Time) (rows []int) {
	for line := range bytes.Lines(a.waitForOutput(executable, "alarm", "journal", "--json", "--transitions")) {
		var event struct {
			journalEvent
			Transitions []journalEvent
		}
		expect.NoError(a, json.Unmarshal(line, &event))
		for _, transition := range append(event.Transitions, event.journalEvent) {
			if transition.Kind == "ALARM_EVENT_KIND_RAISED" && event.Alarm.Rule == "peak" &&
				!transition.EffectiveTime.Before(a.guardedFrom) && transition.EffectiveTime.Before(end) {
				rows = append(rows, a.getRow(transition.EffectiveTime))
			}
		}
	}
	slices.Sort(rows)
	return rows
}

func (a *upgradedAlarms) readJournal() {
	if !a.isFirst {
		a.journal = a.listEvents(a.released)
	}
}

// expectContinuation requires the release's journal, one raise for each excursion before end, and that the
// acknowledged alarm has stayed so.
func (a *upgradedAlarms) expectContinuation(end time.Time) {
	if a.isFirst {
		return
	}
	var expectedRows []int
	for row := a.getRow(a.guardedFrom); row < a.getRow(end); row++ {
		if getSpeed(0, row) > peakThreshold && getSpeed(0, row-1) <= peakThreshold {
			expectedRows = append(expectedRows, row)
		}
	}
	expect.NoError(a, localcluster.WaitUntil(a.Context(), summaryInterval+time.Minute, func() error {
		if rows := a.listRaisedRows(end); !slices.Equal(rows, expectedRows) {
			return fmt.Errorf("the rows %v have raised an alarm, expected %v", rows, expectedRows)
		}
		return nil
	}))
	events := a.listEvents(executable)
	expect.Equal(a, "the start of the journal", events[:len(a.journal)], a.journal)
	expect.Equal(a, "that start in the release's client", a.listEvents(a.released)[:len(a.journal)], a.journal)
	waitUntil(a, func() error {
		return findText(string(a.waitForOutput(executable, "alarm", "list", "fenmark/c/speed", "--json")),
			`"ALARM_STATE_ACKNOWLEDGED"`)
	})
}
