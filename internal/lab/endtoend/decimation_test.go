//go:build faults

package endtoend_test

import "testing"

// bench fails on an unannounced or unflagged skip, a hidden event, a verdict that lacks a guard, and a
// reading that history lacks after the fade.
func TestDecimationKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	result := runBench(t, "--trace", writeTrace(t, deepFadeScenario), "--devices", deepFadeDeviceCount, "--protection",
		"--point-reads-per-s", "100", "--subscribers", "2")
	high := result.Priorities.High
	if high.FreshCompleteFraction > high.FreshFraction-0.1 || result.BackfillReadings == 0 {
		t.Errorf("high is %+v with %d backfilled readings, expected it fresh but decimated for 10%% of the time",
			high, result.BackfillReadings)
	}
	if result.Protection.GuardsApplied == 0 || result.Protection.ConditionEvents == 0 {
		t.Errorf("the protection job had nothing to check: %+v", result.Protection)
	}
	t.Logf("priorities: %+v", result.Priorities)
}
