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

var plantedBugs = map[string]struct{ file, correct, planted string }{
	"acknowledge before fsync": {
		"shore/cluster/storage/disk.go", "w.batch.Commit(pebble.Sync)", "w.batch.Commit(pebble.NoSync)",
	},
	"skip the sequence check": {"shore/twin/segment.go", "message.Sequence != target.nextSequence", "false"},
	"read without the barrier": {
		"shore/cluster/core/barrier.go", "b.waiting = append(b.waiting, &barrier{",
		"callback(nil); _ = append(b.waiting, &barrier{",
	},
	"leave refused rows untagged": {"edge/session/write.go", "s.markRefused(isFuture)", ""},
	"keep sessions across epochs": {"shore/machine.go", "m.Demux.DropSessions()", ""},
	"refill nothing":              {"edge/spool/epoch.go", "s.pending[lane].Add(s.refilledRows)", "_ = lane"},
	"keep values across epochs":   {"shore/twin/epoch.go", "device.lanes[priority].clearValues()", "_ = priority"},
	"vote after rollback":         {"shore/cluster/core/replica.go", "r.recovery.becomeAwaitingAnswers()", ""},
	"keep ages across eras":       {"shore/twin/age.go", "device.clearOrigins()", ""},
	"keep the mapping across eras": {
		"edge/session/timeline.go", "h.era, h.interval = heartbeat.Era, clock.Interval{}", "h.era = heartbeat.Era",
	},
	"add the stored clock error": {
		"shore/cluster/clustertime/clock.go", "time.Duration(candidatesMs[0])",
		"time.Duration(candidatesMs[0]+c.state.ErrorMs)",
	},
	"refuse skew only on shore": {
		"shore/twin/live.go", "clock.IsFuture(timeMs, w.site.timeMs)", "timeMs > w.site.timeMs+100",
	},
	"decimate an event": {
		"edge/session/decimation.go", "l.Channels[column].IsEvent(previous, current, guards)",
		"l.Channels[column].IsEvent(previous, current, guards) && false",
	},
	"leave decimation unannounced": {"shore/twin/bounds.go", "announcer.changeDecimation(previousNewestMs)", ""},
	"never clear pending rows":     {"shore/twin/history/backlog.go", "run.clearThrough(timeMs, qualities)", ""},
	"hide pending rows":            {"shore/twin/queries.go", "stream.Pending = device.listPending(name)", ""},
	"ignore backfill in alarms":    {"shore/twin/alarms.go", "device.alarms.AddHistoricFrame(frame)", ""},
	"raise a live alarm again": {
		"shore/twin/alarm/gap.go", "p.gaps[index].sequel == sequelEnded", "p.gaps[index].sequel >= sequelEnded",
	},
	"leave estimated times unmarked": {"edge/spool/time_shift.go", ", s.shifts[index].isEstimate", ", false"},
}

// TestSimulationFindsPlantedBugs builds the simulation with one line of production code replaced,
// and requires that a seed fails.
func TestSimulationFindsPlantedBugs(t *testing.T) {
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			overlay := writeOverlay(t, filepath.Join("..", "..", bug.file), bug.correct, bug.planted)
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay,
				"-run", "TestRandomFaults|TestDecimationHidesNoEvent|TestAlarmsUnderRandomFaults",
				"-failfast", "-seeds", "200", ".").CombinedOutput()
			failures := regexp.MustCompile(`seed \d+: .*`).FindAll(output, -1)
			if len(failures) == 0 {
				t.Fatalf("no seed failed:\n%s", output)
			}
			t.Logf("%d seeds failed, such as %.300s", len(failures), failures[0])
		})
	}
}

// writeOverlay returns the path of a build overlay in which planted replaces correct in file.
func writeOverlay(t *testing.T, file, correct, planted string) string {
	source, err := os.ReadFile(file)
	if count := strings.Count(string(source), correct); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q: %v", file, count, correct, err)
	}
	replacement, overlay := filepath.Join(t.TempDir(), "planted.go"), filepath.Join(t.TempDir(), "overlay.json")
	description, err := json.Marshal(map[string]map[string]string{"Replace": {file: replacement}})
	if err != nil {
		t.Fatal(err)
	}
	for path, content := range map[string]string{
		replacement: strings.Replace(string(source), correct, planted, 1), overlay: string(description),
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlay
}
