//go:build faults && linux

package endtoend_test

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twinsync.example/twinsync/internal/ops/deploy"
)

func TestP3ReplicaWithAFullDiskExitsAndRejoins(t *testing.T) {
	t.Parallel()
	const twin, diskSize = "twin-1", 384 << 20
	s := newSite(t, deploy.DeviceGroup{})
	s.waitUntilPlaced()
	s.stopNode(twin, syscall.SIGTERM)
	directory := s.getPath(twin, "data")
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=384m"); errors.Is(err, unix.EPERM) {
		t.Skip("mounting a small disk needs root")
	} else {
		s.requireSuccess(err)
	}
	t.Cleanup(func() { s.requireSuccess(unix.Unmount(directory, unix.MNT_DETACH)) })
	s.startTwin(twin)
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	s.waitUntilPlaced()
	s.waitUntilFresh(speedStream, "the start")

	filler := s.getPath(twin, "data", "filler")
	if err := os.WriteFile(filler, make([]byte, diskSize), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("filling the disk returned %v, expected ENOSPC", err)
	}
	s.expectFailure(twin, "is full")
	s.waitUntilFresh(speedStream, "the exit")
	s.startTwin(twin)
	s.expectFailure(twin, "0 MiB are free")
	s.requireSuccess(os.Remove(filler))
	s.restartTwin(s.plan.Twins[0])
	s.expectHistory(speedStream, p.finish())
}

func TestP3ReplicaWhoseWritesFailExitsAndRejoins(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	s.waitUntilFresh(speedStream, "the start")
	for _, twin := range s.plan.Twins {
		s.waitUntilPlaced()
		// The limit leaves the node's log enough room for the reason.
		s.requireSuccess(os.Truncate(s.getPath(twin.Name, "log"), 0))
		s.requireSuccess(unix.Prlimit(s.processes[twin.Name].Process.Pid, unix.RLIMIT_FSIZE,
			&unix.Rlimit{Cur: 4096, Max: 4096}, nil))
		s.expectFailure(twin.Name, "file too large")
		s.waitUntilFresh(speedStream, "the exit")
		s.restartTwin(twin)
	}
	s.expectHistory(speedStream, p.finish())
}

func (s *site) restartTwin(twin deploy.Twin) {
	s.t.Helper()
	start := time.Now()
	s.startTwin(twin.Name)
	s.waitUntilReady(twin)
	s.t.Logf("%s served %v after its start", twin.Name, time.Since(start).Round(100*time.Millisecond))
}

// TestRecoverFromTwoLostDisks lets the survivor miss some saved readings, so that the gateway and
// the device are ahead of the recovered site.
func TestRecoverFromTwoLostDisks(t *testing.T) {
	t.Parallel()
	const survivor = "twin-2"
	s := newSite(t, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	s.waitUntilPlaced()
	s.waitUntilFresh(speedStream, "the start")
	time.Sleep(2 * time.Second)
	held, err := s.newClient(s.plan.Twins[1]).GetValues(t.Context(), speedStream)
	s.requireSuccess(err)
	time.Sleep(time.Second)
	s.stopNode(survivor, syscall.SIGKILL)
	time.Sleep(2 * time.Second)
	for _, lost := range []string{"twin-1", "twin-3"} {
		s.stopNode(lost, syscall.SIGKILL)
		s.requireSuccess(os.RemoveAll(s.getPath(lost, "data")))
	}
	lossTime := time.Now()
	for _, twin := range s.plan.Twins {
		s.startTwin(twin.Name)
	}
	s.waitForStatus("no quorum is possible")
	if values, err := s.client.GetValues(t.Context(), speedStream); err == nil {
		t.Fatalf("a read without a quorum returned %+v", values)
	}

	s.stopNode(survivor, syscall.SIGTERM)
	output, err := newCommand(t, "recover", "--config", s.getPath(survivor, "config.yaml"), siteName).CombinedOutput()
	s.requireSuccess(errors.Join(err, findText(string(output), "now continues from "+survivor)))
	s.startTwin(survivor)
	s.waitUntilFresh(speedStream, "the survivor's start")
	s.waitUntilPlaced()
	readings := p.finish()
	samples, _ := s.readHistory(s.client, speedStream)
	missing := listMissing(samples, readings)
	for _, written := range missing {
		if written.timeMs <= held[0].AsOf.UnixMilli() || written.timeMs > lossTime.UnixMilli() {
			t.Fatalf("history lacks %+v, but only the lost disks held readings from %v to %v", written, held[0].AsOf,
				lossTime)
		}
	}
	t.Logf("%d of %d readings were only on the lost disks", len(missing), len(readings))
	s.expectHistory(speedStream,
		slices.DeleteFunc(readings, func(written reading) bool { return slices.Contains(missing, written) }))
}
