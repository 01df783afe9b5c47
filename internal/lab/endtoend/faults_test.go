//go:build faults

package endtoend_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/bench"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// TestBuiltInWorkloads plays every built-in scenario, compressed in time, on a small farm.
func TestBuiltInWorkloads(t *testing.T) {
	// effects shows that a scenario's faults happened.
	effects := map[string]func(*bench.Result) bool{
		"divergence":     func(r *bench.Result) bool { return r.Divergences > 0 && r.LocalRepairs > 0 },
		"long-outage":    func(r *bench.Result) bool { return r.BackfillReadings > 0 && r.Outage != nil },
		"outage":         func(r *bench.Result) bool { return r.BackfillReadings > 0 },
		"storm-failover": func(r *bench.Result) bool { return r.Elections > 0 },
		"storm-isolate":  func(r *bench.Result) bool { return r.Elections > 0 },
		"storm-pause":    func(r *bench.Result) bool { return r.Elections > 0 },
	}
	for _, name := range workload.ListNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// TestLinkFaultsUnderProtection covers the rest.
			protection := fmt.Sprint("--protection=", name != "link-faults")
			result := runBench(t, "--workload", name, "--devices", "20", "--duration", "24s", protection,
				"--point-reads-per-s", "100", "--subscribers", "3")
			if hasEffect, exists := effects[name]; exists && !hasEffect(result) {
				t.Errorf("the scenario's faults had no effect: %+v", result)
			}
		})
	}
}

// TestLinkFaultsUnderProtection plays link-faults with fewer guards, because its own leave a stream no room for the
// protection job's guard and the two of its alarm rule.
func TestLinkFaultsUnderProtection(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{
		Name: "link-faults", DeviceCount: 1, Duration: 24 * time.Second,
	}))
	for index := range farm.Scenario.Events {
		event := &farm.Scenario.Events[index]
		event.GuardCount = min(event.GuardCount, schema.MaxGuardCount-3)
	}
	result := runBench(t, "--trace", writeTrace(t, string(expect.Must(json.Marshal(farm.Scenario)))),
		"--devices", "100", "--protection", "--point-reads-per-s", "100", "--subscribers", "3")
	if result.Protection.GuardsApplied == 0 || result.Protection.ConditionEvents == 0 || result.ExcursionsChecked == 0 {
		t.Errorf("the protection job had nothing to check: %+v, %d excursions", result.Protection,
			result.ExcursionsChecked)
	}
}

// TestOverload needs its own rate, because a small farm does not fill the built-in scenarios' links.
func TestOverload(t *testing.T) {
	t.Parallel()
	result := runBench(t, "--workload", "storm-failover", "--devices", "60", "--duration", "30s", "--link-kbps", "45",
		"--protection",
		"--point-reads-per-s", "100", "--subscribers", "3")
	if result.LevelChanges == 0 || result.BackfillReadings == 0 {
		t.Errorf("%d level changes and %d backfilled readings, expected some of each", result.LevelChanges,
			result.BackfillReadings)
	}
}

// TestEveryActionOnEveryTarget leaves out only the loss of all three replicas' disks.
func TestEveryActionOnEveryTarget(t *testing.T) {
	processActions := []string{workload.ActionKill, workload.ActionPause, workload.ActionClockStep}
	diskActions := append([]string{workload.ActionWipe, workload.ActionRollback}, processActions...)
	for target, actions := range map[string][]string{
		workload.TargetActiveReplica:  append([]string{workload.ActionIsolate}, diskActions...),
		workload.TargetStandbyReplica: append([]string{workload.ActionIsolate}, diskActions...),
		workload.TargetAllReplicas:    append([]string{workload.ActionIsolate}, processActions...),
		workload.TargetGateway:        diskActions,
		"device:b":                    diskActions,
		"devices:100":                 diskActions,
	} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			const spacingSeconds = 5
			events := `{"at_s": 1, "action": "set_link", "link": {"loss_percent": 5}}`
			for index, action := range actions {
				events += fmt.Sprintf(
					`, {"at_s": %d, "action": %q, "target": %q, "for_s": 2, "age_s": 1.5, "offset_s": 3600}`,
					2+index*spacingSeconds, action, target)
			}
			result := runBench(t, "--protection", "--devices-per-process", "1", "--trace", writeTrace(t, fmt.Sprintf(
				`{"duration_s": %d, "readers": {"subscribers": 3, "point_reads_per_s": 100}, "events": [%s]}`,
				2+len(actions)*spacingSeconds, events)))
			if expected := 2 + 2*len(actions); len(result.Phases) != expected {
				t.Errorf("phases = %+v, expected %d", result.Phases, expected)
			}
		})
	}
}
