//go:build faults

package endtoend_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (s *site) runOperatorCommand(subcommand, twin, argument string) {
	s.t.Helper()
	command := newCommand(s.t, subcommand, "--config", s.getPath(twin, "config.yaml"), argument)
	if output, err := command.CombinedOutput(); err != nil {
		s.t.Fatalf("%s on %s: %v\n%s", subcommand, twin, err, output)
	}
}

// destroyTwins kills the twins and deletes their data.
func (s *site) destroyTwins(names ...string) {
	for _, name := range names {
		s.stopNode(name, syscall.SIGKILL)
		var settings config.Twin
		s.requireSuccess(config.Load(s.getPath(name, "config.yaml"), &settings))
		s.requireSuccess(os.RemoveAll(settings.DataDirectory))
	}
}

func (s *site) startTwins() {
	for _, twin := range s.plan.Twins {
		s.startTwin(twin.Name)
	}
}

// takeBackup returns the function that destroys all twins and restores the backup.
func (s *site) takeBackup() (restore func()) {
	path := filepath.Join(s.t.TempDir(), "shore.backup")
	s.runOperatorCommand("backup", "twin-1", path)
	return func() {
		s.destroyTwins("twin-1", "twin-2", "twin-3")
		s.runOperatorCommand("restore", "twin-1", path)
		s.startTwins()
	}
}

// takeDirectoryBackup is takeBackup with a directory, which another twin's command writes twice.
func (s *site) takeDirectoryBackup() (restore func()) {
	path := filepath.Join(s.t.TempDir(), "shore") + "/"
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
	}
	for range 2 {
		s.runOperatorCommand("backup", "twin-2", path)
	}
	if output, err := newCommand(s.t, "backup", "verify", path).CombinedOutput(); err != nil {
		s.t.Fatalf("backup verify: %v\n%s", err, output)
	}
	return func() {
		s.destroyTwins("twin-1", "twin-2", "twin-3")
		s.runOperatorCommand("restore", "twin-1", path)
		s.startTwins()
	}
}

// stopSurvivor stops twin-3, and returns the function that destroys the others and recovers from it.
func (s *site) stopSurvivor() (forceRecovery func()) {
	s.waitUntilReady(s.plan.Twins[2])
	s.stopNode("twin-3", syscall.SIGTERM)
	return func() {
		s.destroyTwins("twin-1", "twin-2")
		s.runOperatorCommand("recover", "twin-3", siteName)
		s.startTwins()
	}
}

func (s *site) waitUntilGuardIsApplied() {
	s.t.Helper()
	waitUntil(s.t, func() error {
		guards, err := s.client.ListGuards(s.t.Context())
		if err == nil && (len(guards) != 1 || !guards[0].GetApplied()) {
			err = fmt.Errorf("the guards are %v, expected one that is applied", guards)
		}
		return err
	})
}

// TestRollbackOfTheSiteLosesNoReading keeps the gateway and the device running. The device's channel
// list, incarnation and directive revision are all newer than the state that the site returns to.
func TestRollbackOfTheSiteLosesNoReading(t *testing.T) {
	t.Parallel()
	cases := map[string]func(*site) func(){
		"restore": (*site).takeBackup, "restore-directory": (*site).takeDirectoryBackup,
		"recover": (*site).stopSurvivor,
	}
	for name, copyState := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, deploy.DeviceGroup{})
			first := s.startProducer(deviceNode, "speed")
			first.startStream(0)
			s.waitUntilFresh(speedStream, "the start")
			expect.Must(s.client.AddGuard(t.Context(), 50, speedStream))
			s.waitUntilGuardIsApplied()
			oldEpoch := expect.Must(s.client.GetStatus(t.Context(), siteName))[0].GetEpoch()
			rollBack := copyState(s)

			s.waitUntilFresh(speedStream, "the copy")
			readings := first.finish()
			channels := channelList + "flow,l/s,0.2,1,low\n"
			s.requireSuccess(os.WriteFile(s.getPath(deviceNode, "channels.csv"), []byte(channels), 0o600))
			second := s.startProducer(deviceNode, "speed", "flow")
			second.startStream(1000)
			for threshold := range 5 {
				expect.Must(s.client.AddGuard(t.Context(), float64(threshold), speedStream))
			}
			epochs := make(chan string, 2)
			go func() {
				// It ends with the test's context.
				_ = s.client.NewSubscription(speedStream).Run(t.Context(), func(update *client.Update) error {
					if update.EpochChanged || update.Snapshot && update.Missed == nil {
						epochs <- update.Epoch
					}
					return nil
				})
			}()
			expect.Equal(t, "epoch of the first snapshot", <-epochs, oldEpoch)
			s.waitUntilFresh(deviceNode+"/flow", "the device's restart")

			rollBack()
			s.waitUntilFresh(speedStream, name)
			s.waitUntilGuardIsApplied()
			newEpoch := <-epochs
			if newEpoch == oldEpoch || newEpoch == "" {
				t.Errorf("the epoch is %q after %q", newEpoch, oldEpoch)
			}
			s.waitForStatus("epoch " + newEpoch)
			s.waitForStatus(" 0 divergences")
			s.expectHistory(deviceNode+"/flow", second.finish())
			s.expectHistory(speedStream, slices.Concat(readings, second.readings))
		})
	}
}

func TestSiteWithoutABackupIsRefilledFromTheSpools(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	for range 10 {
		s.waitUntilFresh(speedStream, "the previous value")
	}
	s.destroyTwins("twin-1", "twin-2", "twin-3")
	s.startTwins()
	s.waitUntilFresh(speedStream, "the loss of all twins")
	s.expectHistory(speedStream, p.finish())
}

func TestRowsThatTheSpoolCannotRefillAreALostGap(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{SpoolMaxBytes: spool.MinMaxBytes})
	p := s.startProducer(deviceNode, "speed")
	// Each batch fits the spool and is saved before the next, so no row is lost before the restore.
	writeBatch := func() {
		for range 1000 {
			p.writeRow(s.start.Add(time.Duration(len(p.readings))*100*time.Millisecond), float64(len(p.readings)%97))
		}
		waitUntil(t, func() error { return s.compareSampleCount(len(p.readings)) })
		time.Sleep(time.Second) // The acknowledgements reach the device.
	}
	writeBatch()
	restore := s.takeBackup()
	for range 6 {
		writeBatch()
	}
	s.waitForStatus(" 0 rows lost")
	restore()
	s.waitForLog(deviceNode, "shore was restored to a state before the rows that the spool has kept")
	readings := p.finishWithLoss("shore was restored")

	samples, gaps := s.readHistory(s.client, speedStream)
	missing := listMissing(samples, readings)
	if len(missing) == 0 || missing[0] != readings[1000] || len(missing) > 5000 {
		t.Fatalf("%d readings are missing, expected those from the backup to the spool's oldest", len(missing))
	}
	// The sample before the gap holds for a moment.
	gap := gaps[0]
	if gap.GetReason() != apiv1.GapReason_GAP_REASON_LOST || gap.GetFrom().AsTime().UnixMilli() > missing[2].timeMs ||
		gap.GetTo().AsTime().UnixMilli() <= missing[len(missing)-1].timeMs {
		t.Errorf("the first gap is {%v}, expected a lost one from %v to %v", gap, missing[0], missing[len(missing)-1])
	}
}

func (s *site) compareSampleCount(expected int) error {
	count := 0
	query := client.Query{Patterns: []string{speedStream}, From: s.start, To: time.Now()}
	err := s.client.ReadHistory(s.t.Context(), query, func(series *client.Series) error {
		count += len(series.Samples)
		return nil
	})
	if count != expected {
		err = errors.Join(err, fmt.Errorf("history has %d samples, expected %d", count, expected))
	}
	return err
}

func TestTruncatedSpoolIsALostGapAndStaysCounted(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	s.stopNode(gatewayNode, syscall.SIGKILL)
	p := s.startProducer(deviceNode, "speed")
	for index := range 1000 {
		p.writeRow(s.start.Add(time.Duration(index)*100*time.Millisecond), float64(index%97))
	}
	s.requireSuccess(p.input.Close())
	s.waitForLog(deviceNode, "standard input has ended")
	command := s.processes[deviceNode]
	s.requireSuccess(command.Process.Signal(syscall.SIGTERM))
	_ = s.waitForExit(deviceNode) // It fails, because its readings are not saved.
	var settings config.Device
	s.requireSuccess(config.Load(s.getPath(deviceNode, "config.yaml"), &settings))
	path := expect.Must(filepath.Glob(filepath.Join(settings.DataDirectory, "*.spool")))[0]
	s.requireSuccess(os.Truncate(path, expect.Must(os.Stat(path)).Size()/2))

	s.startNode("gateway", gatewayNode, nil)
	for run := range 2 {
		restarted := s.startProducer(deviceNode, "speed")
		restarted.startStream(0)
		s.waitUntilFresh(speedStream, "the device's start")
		s.waitForLog(deviceNode, "spool is damaged")
		waitUntil(t, func() error {
			samples, gaps := s.readHistory(s.client, speedStream)
			missing := listMissing(samples, p.readings)
			if len(missing) == 0 || len(gaps) == 0 || gaps[0].GetReason() != apiv1.GapReason_GAP_REASON_LOST {
				return fmt.Errorf("%d readings are missing with the gaps %v, expected a lost one", len(missing), gaps)
			}
			return findText(s.runCommand("status"), fmt.Sprint(" ", len(missing), " rows lost"))
		})
		if run == 0 {
			restarted.finishWithLoss("spool is damaged")
		} else {
			restarted.finish()
		}
	}
	if log := expect.Must(os.ReadFile(s.getPath(deviceNode, "log"))); strings.Contains(string(log), "spool is full") {
		t.Errorf("the log blames a full spool:\n%s", log)
	}
}
