package check

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestCheckerFindsFalseRepeatedAndMissingAlarms(t *testing.T) {
	truth := NewTruth("a", []schema.Channel{{Name: "speed"}})
	rows := schema.RowTable{Width: 1}
	for index, number := range []float64{0, 11, 0, 11, 11, 11, 9.5, 0} {
		qualities, values := rows.AppendRow(int64(index) * 100)
		qualities[0], values[0] = schema.Good, schema.FloatValue(number)
	}
	truth.Record(&rows, 0)
	raised, cleared := AlarmTransition{450, true, true}, AlarmTransition{TimeMs: 700}
	for name, test := range map[string]struct {
		transitions    []AlarmTransition
		violationCount int64
	}{
		"correct":             {[]AlarmTransition{raised, cleared}, 0},
		"late":                {[]AlarmTransition{{450, true, false}}, 0},
		"missing":             {nil, 1},
		"within the on delay": {[]AlarmTransition{{100, true, false}, raised, cleared}, 1},
		"within the deadband": {[]AlarmTransition{raised, {TimeMs: 600}}, 1},
		"never cleared":       {[]AlarmTransition{raised}, 1},
		"repeated":            {[]AlarmTransition{raised, cleared, {500, true, false}}, 1},
	} {
		checker := New([]*Truth{truth}, Options{})
		checker.checkAlarms(Stream{}, truth, nil, &AlarmJournal{
			Rule: AlarmRule{Threshold: 10, ClearThreshold: 9, OnDelayMs: 150}, Transitions: test.transitions,
		})
		if checker.violations.AlarmViolations != test.violationCount {
			t.Errorf("%s: found %q; expected %d violations", name, checker.examples, test.violationCount)
		}
	}
}

func TestOnlyDestroyedReadingsJoinTwoExcursions(t *testing.T) {
	truth := NewTruth("a", []schema.Channel{{Name: "speed"}})
	rows := schema.RowTable{Width: 1}
	for index, number := range []float64{11, 0, 11, 0} {
		qualities, values := rows.AppendRow(int64(index) * 100)
		qualities[0], values[0] = schema.Good, schema.FloatValue(number)
	}
	truth.Record(&rows, 0)
	truth.MarkOptional(0, 150)
	firstAlarm := []AlarmTransition{{IsRaised: true}}
	for name, test := range map[string]struct {
		history        []Sample
		transitions    []AlarmTransition
		violationCount int64
	}{
		"clear reading destroyed":  {[]Sample{{AsOfMs: 0}}, firstAlarm, 0},
		"clear reading in history": {[]Sample{{AsOfMs: 0}, {AsOfMs: 100}}, firstAlarm, 1},
		"first alarm cleared": {
			[]Sample{{AsOfMs: 0}}, []AlarmTransition{{0, true, true}, {TimeMs: 100}}, 1,
		},
		"first alarm stays active": {
			[]Sample{{AsOfMs: 0}, {AsOfMs: 100}}, []AlarmTransition{{0, true, true}, {TimeMs: 300}}, 1,
		},
		"no alarm": {[]Sample{{AsOfMs: 0}}, nil, 1},
	} {
		checker := New([]*Truth{truth}, Options{})
		checker.checkAlarms(Stream{}, truth, test.history, &AlarmJournal{
			Rule: AlarmRule{Threshold: 10, ClearThreshold: 9}, Transitions: test.transitions,
		})
		if checker.violations.AlarmViolations != test.violationCount {
			t.Errorf("%s: found %q; expected %d violations", name, checker.examples, test.violationCount)
		}
	}
}

func TestDipIntoTheDeadbandStartsNoSecondExcursion(t *testing.T) {
	truth := NewTruth("a", []schema.Channel{{Name: "speed"}})
	rows := schema.RowTable{Width: 1}
	for index, number := range []float64{11, 9.5, 11, 0} {
		qualities, values := rows.AppendRow(int64(index) * 100)
		qualities[0], values[0] = schema.Good, schema.FloatValue(number)
	}
	truth.Record(&rows, 0)
	checker := New([]*Truth{truth}, Options{})
	checker.checkAlarms(Stream{}, truth, nil, &AlarmJournal{
		Rule:        AlarmRule{Threshold: 10, ClearThreshold: 9},
		Transitions: []AlarmTransition{{200, true, true}, {TimeMs: 300}, {0, true, false}},
	})
	if checker.violations.AlarmViolations != 1 {
		t.Errorf("found %q; expected 1 violation", checker.examples)
	}
}

func TestAlarmMayStayActiveOnlyUntilAnOffDelayFollowsALoss(t *testing.T) {
	for lastMs, violationCount := range map[int64]int64{500: 0, 600: 1} {
		truth := NewTruth("a", []schema.Channel{{Name: "speed"}})
		rows, history := schema.RowTable{Width: 1}, []Sample(nil)
		for timeMs := int64(0); timeMs <= lastMs; timeMs += 100 {
			qualities, values := rows.AppendRow(timeMs)
			qualities[0], values[0] = schema.Good, schema.FloatValue(float64(11*(1-min(timeMs, 1))))
			if timeMs != 400 {
				history = append(history, Sample{AsOfMs: timeMs})
			}
		}
		truth.Record(&rows, 0)
		truth.MarkOptional(400, 400)
		checker := New([]*Truth{truth}, Options{})
		checker.checkAlarms(Stream{}, truth, history, &AlarmJournal{
			Rule:        AlarmRule{Threshold: 10, ClearThreshold: 9, OffDelayMs: 100},
			Transitions: []AlarmTransition{{0, true, true}},
		})
		if checker.violations.AlarmViolations != violationCount {
			t.Errorf("until %d: found %q; expected %d violations", lastMs, checker.examples, violationCount)
		}
	}
}
