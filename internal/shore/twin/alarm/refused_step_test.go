package alarm

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/shore/twin/position"
)

// An excursion has two refused readings and then an accepted one. Without the distance between them, it is too short.
func TestOnlyARegularDistanceAfterARefusedReadingCounts(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModelDevice(t)
		distanceMs := rapid.SampledFrom([]int64{modelIntervalMs, 2 * modelIntervalMs, 1000}).Draw(t, "distance")
		m.rule.OnDelay, m.rule.OffDelay = 25*time.Millisecond, 0
		m.setRule()
		m.rows, m.isPending = nil, make([]bool, 5)
		timeMs := m.nowMs
		for index, value := range []float64{clearValue, alarmValue, alarmValue, alarmValue, clearValue} {
			if timeMs += modelIntervalMs; index == 3 {
				timeMs += distanceMs - modelIntervalMs
			}
			m.rows = append(m.rows, modelRow{
				Position: position.Position{Lineage: 1, BootCount: 1, Index: uint64(index)},
				timeMs:   timeMs, value: value, isRefused: index == 1 || index == 2,
			})
		}
		m.markRefusedRows()
		m.writeRows(len(m.rows), "nominal")
		m.sendBackfill(len(m.rows))
		isRaised := slices.ContainsFunc(m.events, func(event Event) bool {
			return event.Kind != EventUndetermined && event.Kind != EventDetermined && event.Kind != EventRuleSet
		})
		if expected := distanceMs == modelIntervalMs; isRaised != expected {
			t.Fatalf("raised is %t, expected %t; events %+v", isRaised, expected, m.events)
		}
	})
}
