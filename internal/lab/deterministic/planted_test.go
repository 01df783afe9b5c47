//go:build faults

package deterministic

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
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
	"skip the shared checksum":               "TestSharedChecksumsForPlantedBugs",
	"ignore a checkpoint":                    "TestRollbackAfterTheLastRowLeavesNoPendingGap",
	"give an edit's raise to two excursions": "TestRepeatedEditsOfEveryRuleRaiseEachExcursionOnce",
	"keep the parity across sessions":        "TestRestoreOnAThinLinkLosesNoRow",
	"expire by the node's retention":         "TestTwinsWithAFormerRevisionExpireNothing",
	"trust a former voter":                   "TestRandomRollbacksAcrossMoves",
}

// scriptedPackages names the package of a test in scriptedTests, if it is another. This simulation moves no replica.
var scriptedPackages = map[string]string{"trust a former voter": "../clusterdriver"}

// TestSimulationFindsPlantedBugs builds the simulation with one line of production code replaced,
// and requires that a seed fails, or the bug's test in scriptedTests.
func TestSimulationFindsPlantedBugs(t *testing.T) {
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			edits := []plantedBug{bug}
			if companion, found := plantedCompanions[name]; found {
				edits = append(edits, companion)
			}
			overlay := writeOverlay(t, edits)
			pattern := cmp.Or(scriptedTests[name],
				"TestRandomFaults|TestAlarmsUnderRandomFaults|TestRuleEditsUnderRandomFaults")
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-tags", "faults", "-overlay", overlay,
				cmp.Or(scriptedPackages[name], "."), "-run", pattern, "-failfast", "-seeds", "200").CombinedOutput()
			failures := regexp.MustCompile(`seed \d+( at \S+)?: .*`).FindAll(output, -1)
			if len(failures) == 0 {
				t.Fatalf("no seed failed:\n%s", output)
			}
			t.Logf("%d seeds failed, such as %.300s", len(failures), failures[0])
		})
	}
}

// writeOverlay returns the path of a build overlay that plants edits, each of which has a file of its own.
func writeOverlay(t *testing.T, edits []plantedBug) string {
	replacements := map[string]string{}
	for _, edit := range edits {
		file, source := edit.readSource(t)
		replacements[file] = filepath.Join(t.TempDir(), "planted.go")
		planted := strings.Replace(source, edit.correct, edit.planted, 1)
		expect.NoError(t, os.WriteFile(replacements[file], []byte(planted), 0o600))
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	description := expect.Must(json.Marshal(map[string]map[string]string{"Replace": replacements}))
	expect.NoError(t, os.WriteFile(overlay, description, 0o600))
	return overlay
}

// A frame of a corrupted predictor rarely decodes, so only about one run in six needs a shared checksum to show it.
func TestSharedChecksumsForPlantedBugs(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			farm := expect.Must(workload.Open(workload.Options{
				Name: "normal", DeviceCount: 40, Seed: seed, BoundScale: 10, Duration: 20 * time.Second,
			}))
			link := linkemu.Conditions{RateKbps: float64(17 + seed%14), DelayMs: 300}
			scenario := workload.Scenario{DurationS: 20, Link: link}
			for index, device := range farm.Devices[:24] {
				scenario.Events = append(scenario.Events, workload.Event{
					AtS: 6 + workload.Seconds(index)/2, Action: workload.ActionDiverge, Target: "device:" + device.Name,
				})
			}
			result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: seed, SkipHistory: true})
			if err = errors.Join(err, result.Err(), farm.Close()); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		})
	}
}
