package check

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

func TestConditionResults(t *testing.T) {
	for name, test := range map[string]struct {
		rowIndex int
		verdict  Verdict
		expected Violations
	}{
		"false at the threshold": {50, False, Violations{}},
		"true at the threshold":  {50, True, Violations{ConditionViolations: 1}},
		"false above it":         {51, False, Violations{ConditionViolations: 1}},
		"false for a fault":      {faultRow, False, Violations{ConditionViolations: 1}},
		"before the guard":       {50, Straddling, Violations{}},
		"despite the guard":      {51, Straddling, Violations{GuardViolations: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			checker := newChecker(newTruth("a", 0))
			condition := checker.AddCondition([]Stream{speed}, 50)
			condition.MarkGuarded(speed, getTimeMs(51))
			condition.CheckResult(speed, getTimeMs(test.rowIndex), test.verdict)
			expectViolations(t, checker, test.expected)
		})
	}
}

func TestConditionEvents(t *testing.T) {
	type event struct {
		rowIndex int
		verdict  Verdict
	}
	for name, test := range map[string]struct {
		events         []event
		violationCount int64
	}{
		"complete": {
			[]event{{0, False}, {faultRow, BadQuality}, {faultRow + 1, False}, {50, Straddling}, {52, True}}, 0,
		},
		"one sample missed": {[]event{{0, False}, {51, True}}, 1},
		"one sample late":   {[]event{{10, False}, {52, True}}, 1},
		"duplicate":         {[]event{{51, True}, {51, True}}, 1},
		"stale in between":  {[]event{{0, False}, {0, Stale}, {60, True}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			checker := newChecker(newTruth("a", 0))
			condition := checker.AddCondition([]Stream{speed}, 50)
			for index := range rowCount {
				condition.ObserveLiveSample(speed, &Sample{AsOfMs: getTimeMs(index)})
			}
			for index, event := range test.events {
				condition.ObserveEvent(speed, getTimeMs(event.rowIndex), event.verdict, index == 0)
			}
			expectViolations(t, checker, Violations{ConditionViolations: test.violationCount})
		})
	}
}

func TestLeaseHoldsUntilItsEndIsAnnounced(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	subscriber := checker.AddSubscriber("subscriber")
	subscriber.ObserveLease(speed, 0.1, startMs)
	subscriber.ObserveUpdate(speed, newSample(1, 1, 0.1))
	subscriber.ObserveUpdate(speed, newSample(2, 2, 0.5))
	subscriber.ObserveLease(speed, 0, startMs)
	subscriber.ObserveUpdate(speed, newSample(3, 3, 0.5))
	expectViolations(t, checker, Violations{UnannouncedWidenings: 1})
}

func TestAggregateAgreesWithSomeChoiceOfReadings(t *testing.T) {
	checker := newChecker(newTruth("a", 0), newTruth("b", 0))
	members := []Member{{Stream{0, 0}, getTimeMs(10), getTimeMs(12)}, {Stream{1, 0}, getTimeMs(20), getTimeMs(20)}}
	checker.CheckAggregate(members, Statistics{
		Sum: &Estimate{33, 1}, Mean: &Estimate{14.5, 0.5}, Minimum: Estimate{11, 0}, Maximum: Estimate{20, 0},
	})
	expectViolations(t, checker, Violations{})
	checker.CheckAggregate(members, Statistics{
		Sum: &Estimate{33.5, 1}, Mean: &Estimate{14, 0.5}, Minimum: Estimate{13, 0.5}, Maximum: Estimate{19, 0.5},
	})
	expectViolations(t, checker, Violations{AggregateViolations: 4})
}

func TestWindowLeavesOutFaults(t *testing.T) {
	truth := newTruth("a", 0)
	checker := newChecker(truth)
	window := Member{speed, getTimeMs(faultRow - 1), getTimeMs(faultRow+2) - 1}
	checker.CheckWindow(window, truth, Statistics{
		Mean: &Estimate{faultRow, 0}, Minimum: Estimate{faultRow - 1, 0}, Maximum: Estimate{faultRow + 1, 0},
	})
	expectViolations(t, checker, Violations{})
	checker.CheckWindow(window, truth, Statistics{
		Mean: &Estimate{faultRow, 0}, Minimum: Estimate{0, 0.5}, Maximum: Estimate{faultRow + 1, 0},
	})
	expectViolations(t, checker, Violations{AggregateViolations: 1})
}

func TestWindowMeanIsWeightedByTimeAndUnwrapped(t *testing.T) {
	truth := NewTruth("a", []schema.Channel{{Name: "direction", Unit: "deg", Interval: time.Minute}})
	rows := schema.RowTable{Width: 1}
	for index, direction := range []float64{350, 10} {
		qualities, values := rows.AppendRow(startMs + int64(index)*15_000)
		qualities[0], values[0] = schema.Good, schema.FloatValue(direction)
	}
	truth.Record(&rows, 0)
	checker := newChecker(truth)
	statistics := Statistics{
		Mean: &Estimate{5, 0}, Minimum: Estimate{10, 0}, Maximum: Estimate{350, 0}, IsCircular: true,
	}
	checker.CheckWindow(Member{speed, startMs, startMs + 59_999}, truth, statistics)
	expectViolations(t, checker, Violations{})
	statistics.Mean.Value = 0
	checker.CheckWindow(Member{speed, startMs, startMs + 59_999}, truth, statistics)
	expectViolations(t, checker, Violations{AggregateViolations: 1})
}

func TestOscillationCountsPromptRewidenings(t *testing.T) {
	checker := newChecker(newTruth("a", 0))
	for index, level := range []uint8{1, 2, 1, 2, 0} {
		checker.LogAnnouncement(Announcement{0, schema.Low, level, startMs + int64(index)*1000, false})
	}
	checker.LogAnnouncement(Announcement{0, schema.Low, 1, startMs + 60_000, false})
	if report := checker.Report(); report.LevelChanges != 6 || report.Oscillations != 1 {
		t.Errorf("%d level changes and %d oscillations, expected 6 and 1", report.LevelChanges, report.Oscillations)
	}
}
