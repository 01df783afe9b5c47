//go:build faults

package deterministic

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestSimulationFindsPlantedBugs builds the simulation with one line of production code replaced,
// and requires that a seed fails.
func TestSimulationFindsPlantedBugs(t *testing.T) {
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			overlay := writeOverlay(t, bug)
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay,
				"-run", "TestRandomFaults|TestDecimationHidesNoEvent|TestAlarmsUnderRandomFaults|"+
					"TestRuleEditsUnderRandomFaults",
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
