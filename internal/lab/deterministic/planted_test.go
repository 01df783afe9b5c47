//go:build faults

package deterministic

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// scriptedTests names a scenario for each planted bug that so few seeds find that a change of timing could hide it.
var scriptedTests = map[string]string{
	"decimate an event":                      "TestDecimationHidesNoEvent",
	"leave decimation unannounced":           "TestDecimationHidesNoEvent",
	"never clear pending rows":               "TestCleanRestartLeavesACertainGap",
	"raise an edit's excursion again":        "TestEditInAnOutageRepeatsNoExcursion",
	"hide an excursion in an edit's raise":   "TestRepeatedEditsOfEveryRuleRaiseEachExcursionOnce",
	"vote after rollback":                    "TestRolledBackReplicaElectsNoLeaderThatLacksSavedRows",
	"store a saved row again":                "TestRolledBackDeviceRepeatsNoSavedRowWithAnEstimatedTime",
	"skip the shared checksum":               "TestRandomFaultsOfPredictorsUnderSharedChecksums",
	"ignore a checkpoint":                    "TestRollbackAfterTheLastRowLeavesNoPendingGap",
	"give an edit's raise to two excursions": "TestRepeatedEditsOfEveryRuleRaiseEachExcursionOnce",
}

// TestSimulationFindsPlantedBugs builds the simulation with one line of production code replaced,
// and requires that a seed fails, or the bug's test in scriptedTests.
func TestSimulationFindsPlantedBugs(t *testing.T) {
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			overlay := writeOverlay(t, bug)
			pattern := cmp.Or(scriptedTests[name],
				"TestRandomFaults|TestAlarmsUnderRandomFaults|TestRuleEditsUnderRandomFaults")
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-run", pattern,
				"-failfast", "-seeds", "200", ".").CombinedOutput()
			failures := regexp.MustCompile(`seed \d+: .*`).FindAll(output, -1)
			if len(failures) == 0 {
				t.Fatalf("no seed failed:\n%s", output)
			}
			t.Logf("%d seeds failed, such as %.300s", len(failures), failures[0])
		})
	}
}

// writeOverlay returns the path of a build overlay that plants bug.
func writeOverlay(t *testing.T, bug plantedBug) string {
	file, source := bug.readSource(t)
	replacement, overlay := filepath.Join(t.TempDir(), "planted.go"), filepath.Join(t.TempDir(), "overlay.json")
	description, err := json.Marshal(map[string]map[string]string{"Replace": {file: replacement}})
	if err != nil {
		t.Fatal(err)
	}
	for path, content := range map[string]string{
		replacement: strings.Replace(source, bug.correct, bug.planted, 1), overlay: string(description),
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlay
}
