package source_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func (s *testSite) waitForBrakeState(input io.Writer, state int) {
	s.t.Helper()
	go func() { fmt.Fprintf(input, "{\"yaw_brake_state\": %d}\n", state) }()
	s.waitForTwin("yaw_brake_state", func(v *client.Value) bool { return v.GetFloat() == float64(state) })
}

func TestLossBeforeAReloadFailsTheRun(t *testing.T) {
	site := startSite(t, "")
	settings := expect.Must(device.LoadConfig(filepath.Join(site.deviceDirectory, "config.yaml")))
	settings.Gateways = []string{"127.0.0.1:" + peertest.ReservePort(t)}
	offline := expect.Must(device.Open(settings))
	expect.NoError(t, offline.Write(device.Float("rotor_speed", 1)), offline.Close())
	expect.NoError(t, os.Truncate(expect.Must(filepath.Glob(filepath.Join(settings.DataDirectory, "*.spool")))[0], 0))

	reader, writer := io.Pipe()
	node, result := site.startNode(reader)
	for count := 1; count <= 2; count++ {
		site.waitForBrakeState(writer, count)
		expect.NoError(t, node.Reload(t.Context()))
	}
	expect.NoError(t, writer.Close())
	if err := <-result; !errors.Is(err, device.ErrSpoolDamaged) {
		t.Fatalf("Run = %v, expected ErrSpoolDamaged", err)
	}
}

func TestFailedSyncDoesNotEndAReload(t *testing.T) {
	site := startSite(t, "")
	reader, writer := io.Pipe()
	node, result := site.startNode(reader)
	site.waitForBrakeState(writer, 1)
	// Each sync fails to write the end mark, which now links to a directory.
	markPath := filepath.Join(site.deviceDirectory, "data", "end.mark")
	expect.NoError(t, os.Symlink(".", markPath+".link"), os.Rename(markPath+".link", markPath))
	expect.NoError(t, node.Reload(t.Context()))
	site.waitForBrakeState(writer, 2)
	expect.NoError(t, os.Remove(markPath), writer.Close(), <-result)
}

// countDescriptors returns how often this process has the file at path open.
func countDescriptors(path string) (count int) {
	for _, descriptor := range expect.Must(filepath.Glob("/dev/fd/*")) {
		if info, err := os.Stat(descriptor); err == nil && os.SameFile(info, expect.Must(os.Stat(path))) {
			count++
		}
	}
	return count
}

func TestLiveDataContinuesWhileASyncBlocksAcrossAReload(t *testing.T) {
	site := startSite(t, "")
	reader, writer := io.Pipe()
	node, result := site.startNode(reader)
	site.waitForBrakeState(writer, 1)

	// One sync blocks when it writes the end mark, which is a full FIFO until that sync has opened it.
	markPath, fifoPath := filepath.Join(site.deviceDirectory, "data", "end.mark"), filepath.Join(t.TempDir(), "fifo")
	expect.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	fifo := expect.Must(syscall.Open(fifoPath, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0))
	endSync := sync.OnceValue(func() error { return syscall.Close(fifo) })
	defer func() { expect.NoError(t, endSync()) }()
	for err := error(nil); err == nil; {
		_, err = syscall.Write(fifo, make([]byte, 128))
	}
	expect.NoError(t, os.Link(markPath, markPath+".real"), os.Symlink(fifoPath, markPath+".link"),
		os.Rename(markPath+".link", markPath))
	site.waitForBrakeState(writer, 2)
	site.WaitUntil(t, "the sync", func() bool { return countDescriptors(fifoPath) == 2 })
	expect.NoError(t, os.Rename(markPath+".real", markPath), node.Reload(t.Context()))

	for state := 3; state <= 5; state++ {
		site.waitForBrakeState(writer, state)
	}
	expect.NoError(t, endSync())
	site.waitForBrakeState(writer, 6)
	expect.NoError(t, writer.Close(), <-result)
}
