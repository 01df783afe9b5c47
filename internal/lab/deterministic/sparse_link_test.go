package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runSlowSite simulates a minute of 24 turbines with 200 tags at 1 Hz and slower.
func runSlowSite(t *testing.T, scenario workload.Scenario) Result {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "tags-200", DeviceCount: 24, Seed: 1,
		Duration: time.Minute}))
	scenario.DurationS, scenario.Link = 60, linkemu.DefaultConditions()
	result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: 1})
	expect.NoError(t, err, result.Err(), farm.Close())
	return result
}

// expectSlowSite checks High's freshness, and the rate of both directions in the second half of the run.
func expectSlowSite(t *testing.T, result Result, linkName string, maxKbps float64) {
	counters := linkemu.Counters{Intervals: result.Links[linkName].Intervals[300:]}
	if kbps := counters.GetPeakKbps(30 * time.Second); kbps > maxKbps {
		t.Errorf("the site takes %.1f kbps, expected at most %v", kbps, maxKbps)
	}
	if high := result.Priorities.High; high.FreshFraction < 0.999 || high.UnflaggedFraction < 0.99 {
		t.Errorf("high is %v fresh and %v unflagged, expected 0.999 and 0.99", high.FreshFraction,
			high.UnflaggedFraction)
	}
}

func TestSlowSiteTakesLittleOfAFreeLink(t *testing.T) {
	expectSlowSite(t, runSlowSite(t, workload.Scenario{}), "primary", 16)
}

func TestSlowSiteTakesLessOfAMeteredLink(t *testing.T) {
	result := runSlowSite(t, workload.Scenario{
		BackupLink: &workload.BackupLink{Conditions: linkemu.DefaultConditions()},
		Events: []workload.Event{{Action: workload.ActionLinkDown, Direction: "both",
			ForS: new(workload.Seconds(60))}},
	})
	expectSlowSite(t, result, backupLinkName, 11)
}

func TestP2SlowSiteOutlivesTheDeathOfEachReplica(t *testing.T) {
	var events []workload.Event
	for index := range 6 {
		events = append(events, workload.Event{
			AtS: workload.Seconds(8 + 9*index), Action: workload.ActionKill, ForS: new(workload.Seconds(3)),
			Target: []string{workload.TargetStandbyReplica, workload.TargetActiveReplica}[index%2],
		})
	}
	if lagMs := runSlowSite(t, workload.Scenario{Events: events}).Priorities.High.LagMsMax; lagMs > 3000 {
		t.Errorf("high lagged by %d ms, expected at most 3000", lagMs)
	}
}
