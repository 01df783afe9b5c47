package truth

import (
	"testing"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLateStalenessLeavesOutThreeSecondsAfterEachChangeOfTheLink(t *testing.T) {
	const startMs = 1_000_000
	scenario := workload.Scenario{Events: []workload.Event{
		{AtS: 10, Action: workload.ActionSetLink, ForS: new(workload.Seconds(10))},
		{AtS: 30, Action: workload.ActionKill},
	}}
	for atMs, expectedCount := range map[int64]int64{9_900: 1, 13_000: 0, 13_100: 1, 21_000: 0, 31_000: 1} {
		report := check.Report{Timeline: []check.LagSample{{TimeMs: startMs}, {TimeMs: startMs + atMs}}}
		report.Timeline[1].Priorities[schema.High] = check.LagCounts{StreamCount: 2, FreshCount: 1}
		expect.Equal(t, "stale time", MeasureLateStaleMs(&report, &scenario, startMs),
			expectedCount*check.SampleIntervalMs)
	}
}
