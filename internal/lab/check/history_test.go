package check

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestDiskFaultExcusesNeitherSavedNorIntactReadings(t *testing.T) {
	for name, test := range map[string]struct {
		mark     func(*Truth)
		expected Violations
	}{
		"destroyed": {func(*Truth) {}, Violations{}},
		"saved": {
			func(truth *Truth) { truth.MarkSaved(schema.High, getTimeMs(0), getTimeMs(1)) },
			Violations{SavedReadingsLost: 1, ReadingsMissing: 1, ReadingsWidened: 1},
		},
		"intact": {
			func(truth *Truth) { truth.MarkIntact(Write{Index: 0}); truth.MarkIntact(Write{Index: 1}) },
			Violations{ReadingsMissing: 1, ReadingsWidened: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			truth, samples := newTruth("a", 0), newSpeedHistory()[1:]
			samples[0].Bound = 1
			truth.MarkOptional(getTimeMs(0), getTimeMs(1))
			test.mark(truth)
			checker := newChecker(truth)
			checker.CheckHistory(speed, truth, samples)
			expectViolations(t, checker, test.expected)
		})
	}
}

func TestRetentionExcusesOnlyReadingsBeforeTheHorizon(t *testing.T) {
	truth := newTruth("a", 0)
	truth.MarkExpired(getTimeMs(2))
	checker := newChecker(truth)
	checker.CheckHistory(speed, truth, newSpeedHistory()[3:])
	expectViolations(t, checker, Violations{ReadingsMissing: 1})
}
