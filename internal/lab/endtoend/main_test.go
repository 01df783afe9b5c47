// Package endtoend_test runs the twinsync binary as scripts do, with real processes, sockets and
// disks. It asserts safety and recovery, never speed.
package endtoend_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/lab/bench"
)

// executable is the binary that TestMain builds.
var executable string

// buildExecutable writes executable, with further environment variables for the compiler.
func buildExecutable(environment ...string) {
	build := exec.Command("go", "build", "-o", executable, "twinsync.example/twinsync/cmd/twinsync")
	build.Env = append(os.Environ(), environment...)
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build twinsync: %v\n%s", err, output))
	}
}

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "twinsync-test-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	executable = filepath.Join(directory, "twinsync")
	buildExecutable()
	signal.Ignore(syscall.SIGHUP) // The nodes inherit this, as they do from the systemd units.
	m.Run()
}

// newCommand keeps the pointer to the current demo out of the user's own cache directory.
func newCommand(t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	return command
}

// writeTrace writes a trace of three devices with a float, an exact and a sparse channel. Each
// lasts 120 s; scenario sets the length of the run.
func writeTrace(t *testing.T, scenario string) string {
	t.Helper()
	return writeTraceWithLoads(t, scenario, 1200, 0)
}

// writeTraceWithLoads adds loadCount channels. The last is the sum of the others, which are random. A trained model
// predicts that far better than the adaptive predictor.
func writeTraceWithLoads(t *testing.T, scenario string, rowCount, loadCount int) string {
	t.Helper()
	files := map[string]string{
		"scenario.json": scenario,
		"channels.csv": "channel,unit,bound,max_bound,priority\n" +
			"speed,rpm,0.02,0.08,high\nstate,,0,0,normal\noil,degC,0.1,1.6,low\n",
	}
	header := "time,speed,state,oil"
	for index := range loadCount {
		header += fmt.Sprint(",load", index)
		files["channels.csv"] += fmt.Sprintf("load%d,kN,0.1,0.4,normal\n", index)
	}
	for deviceIndex, name := range []string{"a", "b", "c"} {
		var text strings.Builder
		text.WriteString(header + "\n")
		random := rand.New(rand.NewPCG(uint64(rowCount), uint64(deviceIndex)))
		for row := range rowCount {
			fmt.Fprintf(&text, "%.1f,%v,%d,%s", float64(row)/10, getSpeed(deviceIndex, row), row/7,
				[]string{"61.4", "", "NaN", "", "70"}[row%5])
			sum := 0.0
			for index := range loadCount {
				load := 100 * random.Float64()
				if index == loadCount-1 {
					load = sum
				}
				sum += load
				fmt.Fprintf(&text, ",%.3f", load)
			}
			text.WriteString("\n")
		}
		files[filepath.Join("devices", name+".csv")] = text.String()
	}
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "devices"), 0o700); err != nil {
		t.Fatal(err)
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func getSpeed(deviceIndex, row int) float64 { return float64(deviceIndex) + float64(row*row%101)/16 }

// runBench fails the test unless bench exits with status 0, which means that no promise was broken.
func runBench(t *testing.T, arguments ...string) *bench.Result {
	t.Helper()
	var diagnostics strings.Builder
	command := newCommand(t, append([]string{"bench", "--json"}, arguments...)...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	var result bench.Result
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	if err != nil {
		t.Fatalf("bench %q: %v\n%s", arguments, err, &diagnostics)
	}
	if result.ValuesChecked == 0 || result.HistoryValuesChecked == 0 {
		t.Fatalf("bench %q checked nothing:\n%s", arguments, output)
	}
	return &result
}

// deepFadeScenario makes the gateway decimate the high lanes of deepFadeDeviceCount devices of writeTrace. It falls
// in steps, so that it passes the narrow range of rates between widening and shedding.
const (
	deepFadeScenario = `{"duration_s": 50, "link": {"rate_kbps": 1000, "delay_ms": 50},
		"events": [
			{"at_s": 5, "action": "set_link", "link": {"rate_kbps": 48}},
			{"at_s": 10, "action": "set_link", "link": {"rate_kbps": 40}},
			{"at_s": 15, "action": "set_link", "link": {"rate_kbps": 34}},
			{"at_s": 20, "action": "set_link", "link": {"rate_kbps": 30}},
			{"at_s": 25, "action": "set_link", "link": {"rate_kbps": 26}},
			{"at_s": 35, "action": "set_link", "link": {"rate_kbps": 22}},
			{"at_s": 45, "action": "set_link", "link": {"rate_kbps": 1000}}]}`
	deepFadeDeviceCount = "200"
)
