//go:build faults

package endtoend_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/ops/runfile"
)

// releaseCommit wrote version 1 of the store, log, snapshots, backups and codec, and version 2 of the spool.
const releaseCommit = "da0133f"

func buildRelease(t *testing.T) string {
	if exec.Command("git", "cat-file", "-e", releaseCommit+"^{commit}").Run() != nil {
		t.Skipf("commit %s is not in this clone", releaseCommit)
	}
	directory := t.TempDir()
	script := `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1" && ` +
		`go -C "$1" build -o twinsync ./cmd/twinsync`
	if output, err := exec.Command("sh", "-c", script, releaseCommit, directory).CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", releaseCommit, err, output)
	}
	return filepath.Join(directory, "twinsync")
}

// upgradedSite is a demo's data directory, whose nodes the test starts with either executable.
type upgradedSite struct {
	*testing.T
	directory string
	run       *runfile.Run
	startTime time.Time
}

// runCommand runs a reader's or an operator's command of program, and returns its output.
func (s *upgradedSite) runCommand(program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(s.Context(), program, arguments...)
	command.Env = append(os.Environ(), "TWINSYNC_API="+strings.Join(s.run.API, ","), "TWINSYNC_TOKEN="+s.run.Token)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%q: %w\n%s", arguments, err, &diagnostics)
	}
	return output, nil
}

func (s *upgradedSite) waitForOutput(program string, arguments ...string) (output []byte) {
	s.Helper()
	waitUntil(s, func() (err error) {
		output, err = s.runCommand(program, arguments...)
		return err
	})
	return output
}

// startNodes starts the nodes of role on the release's configuration files, and returns the function that kills them.
func (s *upgradedSite) startNodes(program, role string) (kill func()) {
	var commands []*exec.Cmd
	for _, process := range s.run.Processes {
		if process.Role != role {
			continue
		}
		command := exec.CommandContext(s.Context(), program, process.Command[1:]...)
		command.Stderr = s.Output()
		if err := command.Start(); err != nil {
			s.Fatal(err)
		}
		commands = append(commands, command)
	}
	kill = func() {
		for _, command := range commands {
			// Both fail only for a process that has been killed already.
			_ = command.Process.Kill()
			_ = command.Wait()
		}
	}
	s.Cleanup(kill)
	return kill
}

func (s *upgradedSite) signalNodes(role string, signal syscall.Signal) {
	for _, process := range s.run.Processes {
		if process.Role == role {
			if err := syscall.Kill(process.PID, signal); err != nil {
				s.Fatal(err)
			}
		}
	}
}

// storedSample holds the fields that every release exports.
type storedSample struct {
	Stream, Quality, Unit string
	Time                  time.Time
	Value, Bound          float64
}

func (s *upgradedSite) readHistory(program, pattern string, to time.Time) (samples []storedSample, err error) {
	output, err := s.runCommand(program, "history", pattern, "--format", "jsonl",
		"--from", s.run.StartTime, "--to", to.UTC().Format(time.RFC3339Nano))
	for decoder := json.NewDecoder(bytes.NewReader(output)); err == nil && decoder.More(); {
		var sample storedSample
		err = decoder.Decode(&sample)
		samples = append(samples, sample)
	}
	return samples, err
}

// expectHistory compares what each of programs reads before to with expected.
func (s *upgradedSite) expectHistory(expected []storedSample, to time.Time, programs ...string) {
	s.Helper()
	for _, program := range programs {
		var actual []storedSample
		waitUntil(s, func() (err error) {
			actual, err = s.readHistory(program, "fenmark/*/*", to)
			return err
		})
		if !slices.Equal(actual, expected) {
			s.Errorf("%s reads %d samples, which differ from the %d that the release read:\n%+v\n%+v",
				program, len(actual), len(expected), actual, expected)
		}
	}
}

// checkSpeed returns an error unless history holds each of device a's speeds before to.
func (s *upgradedSite) checkSpeed(to time.Time) error {
	samples, err := s.readHistory(executable, "fenmark/a/speed", to)
	if expectedCount := int(to.Sub(s.startTime) / (100 * time.Millisecond)); err != nil ||
		len(samples) != expectedCount {
		return errors.Join(err, fmt.Errorf("history has %d rows, expected %d", len(samples), expectedCount))
	}
	for row, sample := range samples {
		isRight := sample.Time.Equal(s.startTime.Add(time.Duration(row)*100*time.Millisecond)) &&
			sample.Bound <= 0.02 && math.Abs(sample.Value-getSpeed(0, row)) <= sample.Bound
		if !isRight {
			return fmt.Errorf("row %d is %+v, but the reading was %v", row, sample, getSpeed(0, row))
		}
	}
	return nil
}

// TestUpgradeFromRelease kills the released program while it has history, a log tail, a guard, a
// backup and unsent spools, and continues with this one.
func TestUpgradeFromRelease(t *testing.T) {
	t.Parallel()
	release := buildRelease(t)
	s := &upgradedSite{T: t, directory: t.TempDir()}
	demo := newCommand(t, "demo", "--data-dir", s.directory, "--trace", writeTrace(t, `{"link": {"delay_ms": 20}}`))
	demo.Path, demo.Stderr = release, t.Output()
	if err := demo.Start(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, func() (err error) {
		if s.run, err = runfile.Read(s.directory); err == nil {
			s.startTime, err = time.Parse(time.RFC3339, s.run.StartTime)
		}
		return err
	})
	s.waitForOutput(release, "guard", "add", "fenmark/b/speed", "--threshold", "3.3")
	savedEnd := s.startTime.Add(5 * time.Second)
	var saved []storedSample
	waitUntil(t, func() (err error) {
		// Each of 3 devices writes 50 rows of 2 channels, and the third channel in 3 rows of 5.
		saved, err = s.readHistory(release, "fenmark/*/*", savedEnd)
		isGap := func(sample storedSample) bool { return strings.HasPrefix(sample.Quality, "gap_") }
		if err == nil && (len(saved) != 3*(100+30) || slices.ContainsFunc(saved, isGap)) {
			err = fmt.Errorf("history has %d records, expected 390 samples and no gap", len(saved))
		}
		return err
	})
	twinConfig, backup := filepath.Join(s.directory, "config", "twin-1.yaml"), filepath.Join(t.TempDir(), "backup")
	s.waitForOutput(release, "backup", "--config", twinConfig, backup)

	s.signalNodes(localcluster.RoleLink, syscall.SIGKILL)
	unsentEnd := s.startTime.Add(time.Since(s.startTime).Truncate(time.Second) + 2*time.Second)
	time.Sleep(time.Until(unsentEnd) + 3*time.Second)
	for _, role := range []string{localcluster.RoleTwin, localcluster.RoleDevice, localcluster.RoleGateway} {
		s.signalNodes(role, syscall.SIGKILL)
	}
	if err := demo.Process.Kill(); err != nil || demo.Wait() == nil {
		t.Fatalf("kill the demo: %v", err)
	}
	waitForExit(t, s.run.Processes...)

	killTwins := s.startNodes(executable, localcluster.RoleTwin)
	s.expectHistory(saved, savedEnd, executable, release)
	s.startNodes(executable, localcluster.RoleLink)
	killOldGateways := s.startNodes(release, localcluster.RoleGateway)
	waitUntil(t, func() error { return findText(string(s.waitForOutput(executable, "status")), "GATEWAY REFUSED") })
	killOldGateways()
	s.startNodes(executable, localcluster.RoleGateway)
	killDevices := s.startNodes(executable, localcluster.RoleDevice)
	upgradeTime := time.Now()
	waitUntil(t, func() error { return readSpeed(t, s.run, s.run.API[0], upgradeTime) })
	waitUntil(t, func() error { return s.checkSpeed(unsentEnd) })
	s.expectHistory(saved, savedEnd, executable)
	for _, program := range []string{executable, release} {
		if guards := s.waitForOutput(program, "guard", "list"); !bytes.Contains(guards, []byte("3.3")) {
			t.Errorf("%s lists the guards %s, expected the threshold 3.3", program, guards)
		}
		s.waitForOutput(program, "status")
		s.waitForOutput(program, "get", "fenmark/*/*")
		s.waitForOutput(program, "history", "fenmark/*/speed", "--window", "1m")
	}

	killDevices()
	killTwins()
	for _, process := range s.run.Processes {
		if process.Role == localcluster.RoleTwin {
			if err := os.RemoveAll(process.DataDirectory); err != nil {
				t.Fatal(err)
			}
		}
	}
	s.waitForOutput(executable, "restore", "--config", twinConfig, backup)
	s.startNodes(executable, localcluster.RoleTwin)
	s.expectHistory(saved, savedEnd, executable)
}
