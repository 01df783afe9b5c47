package check

import (
	"slices"
	"testing"
)

func TestCheckerFindsWindowsThatContradictHistory(t *testing.T) {
	// Rows 0 and 1 hold for 100 ms each, rows 2 and 3 are lost, and row 4 holds for the last 50 ms.
	history := StreamHistory{slices.Delete(newSpeedHistory(), 2, 4), []Gap{{getTimeMs(2), getTimeMs(4), "lost", false}}}
	for name, corrupt := range map[string]func(*Window){
		"correct":                    nil,
		"count of the lost rows":     func(w *Window) { w.GoodCount = 5 },
		"completeness without a gap": func(w *Window) { w.Completeness = 1 },
		"too little completeness":    func(w *Window) { w.Completeness = 0.5 },
		"mean held across the gap":   func(w *Window) { w.Statistics.Mean.Value = 500.0 / 450 },
		"wrong minimum":              func(w *Window) { w.Statistics.Minimum.Value = 1 },
		"wrong maximum":              func(w *Window) { w.Statistics.Maximum.Value = 5 },
		"no statistics":              func(w *Window) { w.Statistics = nil },
	} {
		t.Run(name, func(t *testing.T) {
			window := Window{
				FromMs: startMs, ToMs: startMs + 450, GoodCount: 3, Completeness: 250.0 / 450,
				Statistics: &Statistics{
					Mean: &Estimate{1.2, 0.01}, Minimum: Estimate{0, 0.5}, Maximum: Estimate{4, 0.5},
				},
			}
			var expected Violations
			if corrupt != nil {
				corrupt(&window)
				expected.AggregateViolations = 1
			}
			checker := newChecker(newTruth("a", 0))
			checker.CheckWindows(speed, &history, []Window{window}, getTimeMs(rowCount))
			expectViolations(t, checker, expected)
		})
	}
}
