package twin

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// searchAlarmEvents follows the pages of query, of pageSize events each.
func (f *fixture) searchAlarmEvents(query AlarmQuery, pageSize int) (events []alarm.Event) {
	for {
		end := len(events) + pageSize
		query.AfterSequence = expect.Must(f.site.SearchAlarmEvents(query, func(event *alarm.Event) bool {
			if len(events) < end {
				events = append(events, *event)
				return true
			}
			return false
		}))
		if query.AfterSequence == 0 {
			return events
		}
	}
}

func (f *fixture) listAlarmEvents() []alarm.Event {
	return f.searchAlarmEvents(AlarmQuery{Selection: alarm.SelectAll(), ToMs: math.MaxInt64}, 10_000)
}

// fillAlarmJournal suppresses and unsuppresses every alarm, once a second, until the journal reaches sequence.
func (f *fixture) fillAlarmJournal(sequence uint64) {
	for index := 0; f.site.GetAlarms().Sequence < sequence; index++ {
		f.nowMs += 1000
		f.executeAlarmCommand(alarm.Command{
			Action: alarm.Suppress + alarm.Action(index%2), Streams: []string{"site/*/*"},
		})
	}
}

func TestIndexGivesWhatAScanGives(t *testing.T) {
	f := newChatterFixture(t, 20, 40)
	f.fillAlarmJournal(history.AlarmBlockSize * 3 / 2)
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	f.fillAlarmJournal(f.site.GetAlarms().Sequence + history.AlarmBlockSize)
	journal := f.listAlarmEvents()
	expect.NoError(t, f.site.indexAlarmEvents(t.Context()))
	expect.Equal(t, "the first block is indexed", expect.Must(f.site.archive.IsAlarmBlockIndexed(1)), true)
	for _, patterns := range [][]string{{"site/d1/c7"}, {"site/*/c7"}, {"site/d1*/*"}, {"site/d1/*", "site/d2/c1*"}} {
		for _, query := range []AlarmQuery{
			{ToMs: math.MaxInt64}, {AfterSequence: 5000, ToMs: math.MaxInt64},
			{FromMs: journal[3000].TimeMs, ToMs: journal[len(journal)-3000].TimeMs},
		} {
			query.Selection = expect.Must(pattern.ParseList(patterns))
			expected := slices.DeleteFunc(slices.Clone(journal), func(event alarm.Event) bool {
				return event.Sequence <= query.AfterSequence || event.TimeMs < query.FromMs ||
					event.TimeMs >= query.ToMs || !query.Selection.Includes(event.Alarm.Device, event.Alarm.Channel)
			})
			actual := f.searchAlarmEvents(query, 1+len(expected)/3)
			expect.Equal(t, fmt.Sprint("events of ", query), len(expected) > 0 && slices.Equal(actual, expected), true)
		}
	}

	// Only a scan would reach the damaged event of another stream.
	writer := f.site.archive.NewWriter()
	writer.WriteAlarmEvent(journal[slices.IndexFunc(journal, func(event alarm.Event) bool {
		return event.Alarm.Device == "d7"
	})].Sequence, []byte{99})
	expect.NoError(t, writer.Commit())
	query := AlarmQuery{Selection: alarm.Selection{{Device: "d1", Channel: "c7"}}, ToMs: math.MaxInt64}
	f.searchAlarmEvents(query, 1000)
}

func TestJournalOfVersion1IsReadAndIndexed(t *testing.T) {
	f := newChatterFixture(t, 20, 40)
	f.fillAlarmJournal(history.AlarmBlockSize + 1)
	writer := f.site.archive.NewWriter()
	writer.WriteAlarmEvent(5, expect.Must(hex.DecodeString(
		"0105d0cfe285e36880c0e285e3680404616e6e61046775737403686f740161036f696c086f696c20"+
			"3e2039300004646567430301000000000480c0e285e368000000000000405840000000000000e03f")))
	expect.NoError(t, writer.Commit(), f.site.indexAlarmEvents(t.Context()))
	query := AlarmQuery{Selection: alarm.Selection{{Device: "a", Channel: "*"}}, ToMs: math.MaxInt64}
	events := f.searchAlarmEvents(query, 9)
	expect.Equal(t, "event", events[slices.IndexFunc(events, func(e alarm.Event) bool { return e.Alarm.Device != "" })],
		alarm.Event{
			Sequence: 5, TimeMs: startMs + 1000, EffectiveMs: startMs, Kind: alarm.EventAcknowledged,
			Author: alarm.Author{Token: "anna", Comment: "gust"},
			Alarm: alarm.Alarm{
				Rule: "hot", Device: "a", Channel: "oil", Condition: "oil > 90", Unit: "degC", Severity: 3,
				Status: alarm.Status{
					IsActive: true, NoticeSequence: 4,
					Raise: alarm.Raise{Sequence: 4, TimeMs: startMs, Value: 97, Bound: 0.5},
				},
			},
		})
}
