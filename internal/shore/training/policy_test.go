package training

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDecide(t *testing.T) {
	const hourMs = 3600_000
	trained := twin.ModelOrigin{HistoryRowCount: 1000, PeakBytesPerSecond: 100}
	imported := twin.ModelOrigin{IsImported: true}
	cases := map[string]struct {
		origin                   *twin.ModelOrigin
		historyMs, ageMs         int64
		rowCount, bytesPerSecond uint64
		modelLaneCount           int
		expected                 twin.TrainingState
	}{
		"two minutes of storm": {nil, 120_000, 0, 1e6, 500, 0, twin.TrainingWaiting},
		"first model":          {nil, hourMs, 0, 1000, 100, 0, twin.TrainingRunning},
		"nothing new":          {&trained, 3 * hourMs, 2 * hourMs, 3000, 105, 9, twin.TrainingIdle},
		"storm":                {&trained, 3 * hourMs, 2 * hourMs, 3000, 120, 9, twin.TrainingRunning},
		"storm, young model":   {&trained, 3 * hourMs, hourMs / 2, 3000, 120, 9, twin.TrainingIdle},
		"more history":         {&trained, 4 * hourMs, 3 * hourMs, 4000, 100, 9, twin.TrainingRunning},
		"unused for an hour":   {&trained, 3 * hourMs, 2 * hourMs, 3000, 100, 1, twin.TrainingIdle},
		"unused for a day":     {&trained, 3 * hourMs, 24 * hourMs, 3000, 100, 1, twin.TrainingRunning},
		"imported and used":    {&imported, 48 * hourMs, 48 * hourMs, 1e6, 500, 9, twin.TrainingIdle},
		"imported and unused":  {&imported, 48 * hourMs, 48 * hourMs, 1e6, 500, 0, twin.TrainingRunning},
	}
	for name, c := range cases {
		model := twin.ModelStatus{LaneCount: 9, ModelLaneCount: c.modelLaneCount}
		if c.origin != nil {
			model.Hash, model.Origin = 1, *c.origin
		}
		surveyed := survey{
			spans:       []span{{SpanSummary: history.SpanSummary{LastMs: 1000, MinByteCount: c.bytesPerSecond}}},
			deviceCount: 1, rowCount: c.rowCount, duration: time.Duration(c.historyMs) * time.Millisecond,
		}
		state, _ := decide(&model, &surveyed, time.Hour, c.ageMs)
		expect.Equal(t, name, state, c.expected)
	}
}
