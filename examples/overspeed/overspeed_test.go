package main

import (
	"bufio"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runMainVariable makes the test binary run the Go example.
const runMainVariable = "OVERSPEED_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// runExamples calls test for each example, with a function that starts it and one that returns
// its next line.
func runExamples(
	t *testing.T,
	test func(t *testing.T, start func(urls []string, token string, arguments ...string), readLine func() string),
) {
	for language, program := range map[string][]string{"go": {os.Args[0]}, "python": {"python3", "overspeed.py"}} {
		t.Run(language, func(t *testing.T) {
			if _, err := exec.LookPath(program[0]); err != nil {
				t.Skip(err)
			}
			var lines *bufio.Scanner
			start := func(urls []string, token string, arguments ...string) {
				ctx, cancel := context.WithTimeout(t.Context(), expect.Timeout)
				command := exec.CommandContext(ctx, program[0], append(program[1:], arguments...)...)
				command.Env = append(os.Environ(), runMainVariable+"=1", "TWINSYNC_API="+strings.Join(urls, ","),
					"TWINSYNC_TOKEN="+token, "TWINSYNC_TOKEN_FILE=", "PYTHONUTF8=1", "PYTHONPATH=../../python")
				command.Stderr = t.Output()
				output, err := command.StdoutPipe()
				expect.NoError(t, errors.Join(err, command.Start()))
				t.Cleanup(func() {
					cancel()
					_ = command.Wait() // It reports the signal that cancel sent.
				})
				lines = bufio.NewScanner(output)
			}
			test(t, start, func() string {
				if !lines.Scan() {
					t.Fatal("the example ended")
				}
				return lines.Text()
			})
		})
	}
}

func TestExamplesMissNoExcursionAcrossFailures(t *testing.T) {
	runExamples(t, func(t *testing.T, start func([]string, string, ...string), readLine func() string) {
		c := apitest.New(t)
		device := c.AddDevice(apitest.Site, "wtg1", schema.Channel{Name: "exact", Interval: time.Hour})
		// As a leader does, so that the results stay current.
		var idleEntries sync.WaitGroup
		t.Cleanup(idleEntries.Wait)
		idleEntries.Go(func() {
			for clock.Sleep(t.Context(), 100*time.Millisecond) {
				c.Commit(apitest.Site, twin.Input{})
			}
		})
		start(c.ListURLs(), apitest.ControlToken, "--streams", "fenmark/*/exact", "--limit", "13.2")
		expectEvent(t, readLine, "UNKNOWN fenmark/wtg1/exact CAUSE_STALE")
		c.Nodes[0].SetMode(apitest.Site, apitest.Frozen)
		c.Nodes[1].Stop()
		for _, speed := range []float64{13, 13.25, 13} {
			device.Write(apitest.Readings{"exact": speed})
		}
		expectEvent(t, readLine, "CLEAR fenmark/wtg1/exact")
		expectEvent(t, readLine, "CURTAIL fenmark/wtg1/exact 13.250 ± 0.000")
		expectEvent(t, readLine, "CLEAR fenmark/wtg1/exact")
		c.Nodes[2].SetMode(apitest.Site, apitest.Isolated)
		expectEvent(t, readLine, "OFFLINE fenmark")
		c.Nodes[0].SetMode(apitest.Site, apitest.Healthy)
		expectEvent(t, readLine, "ONLINE fenmark")
	})
}

func TestExamplesTrustADecimatedLaneOnlyWithTheirGuard(t *testing.T) {
	runExamples(t, func(t *testing.T, start func([]string, string, ...string), readLine func() string) {
		c := apitest.New(t)
		device := c.AddDevice(apitest.Site, "wtg1",
			schema.Channel{Name: "speed", Bound: 0.1, MaxBound: 0.1, Interval: time.Hour})
		device.Parameters[schema.High].Decimated = true
		device.Write(apitest.Readings{"speed": 12.0})
		start(c.ListURLs(), apitest.ControlToken, "--streams", "fenmark/*/speed", "--limit", "13.2")
		expectEvent(t, readLine, "UNKNOWN fenmark/wtg1/speed CAUSE_DECIMATED")
		device.SetParameters(schema.High,
			schema.Parameters{Decimated: true, Overrides: []schema.Override{{Guards: []float64{13.2}}}})
		expectEvent(t, readLine, "CLEAR fenmark/wtg1/speed")
	})
}

func expectEvent(t *testing.T, readLine func() string, expected string) {
	t.Helper()
	line := readLine()
	// A failover or a busy machine can also report an outage.
	for strings.HasSuffix(line, "LINE fenmark") && line != expected {
		line = readLine()
	}
	expect.Equal(t, "line", line, expected)
}

func TestExamplesAgainstADemo(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "twinsync")
	if output, err := exec.Command("go", "build", "-o", executable, "../../cmd/twinsync").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	demo, _, err := localcluster.Start(t.Context(), localcluster.Options{
		Executable: executable,
		Workload:   workload.Options{DeviceCount: 4, Seed: 1, Duration: time.Minute},
	})
	expect.NoError(t, err)
	defer func() { expect.NoError(t, demo.Close()) }()
	runExamples(t, func(t *testing.T, start func([]string, string, ...string), readLine func() string) {
		// A turbine that generates turns faster than 5 rpm.
		start(demo.APIURLs, demo.Token, "--limit", "5")
		for line := ""; !strings.HasPrefix(line, "CURTAIL fenmark/wtg"); {
			line = readLine()
			t.Log(line)
		}
	})
}
