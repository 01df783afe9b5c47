package spool_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// snapshotDirectory gives a file the number of the start that has created it as its ID, which a snapshot keeps.
type snapshotDirectory struct {
	spool.Directory
	host *snapshotHost
}

func (d snapshotDirectory) Create(name string) (spool.File, error) {
	if name == "close.stamp" {
		d.host.stampID = d.host.startCount
	}
	return d.Directory.Create(name)
}

func (d snapshotDirectory) GetFileID(name string) (uint64, error) {
	_, err := d.Directory.GetFileID(name)
	return d.host.stampID, err
}

// snapshotHost runs a device without rebooting.
type snapshotHost struct {
	disk                *vfs.MemFS
	stampID, startCount uint64
	witnessPath         string
}

func newSnapshotHost(t *testing.T) *snapshotHost {
	return &snapshotHost{disk: vfs.NewCrashableMem(), witnessPath: filepath.Join(t.TempDir(), "witness")}
}

// runDevice starts the device, writes rows, and returns how it found the previous start ended.
func (h *snapshotHost) runDevice(t *testing.T, isClosed bool) protocol.RunEnd {
	t.Helper()
	options := smallOptions
	h.startCount++
	options.HostBootID, options.CloseWitnessPath = 1, h.witnessPath
	s := openSpool(t, snapshotDirectory{spooltest.NewDirectory(h.disk, ""), h}, options)
	if expect.NoError(t, appendRows(s, 0, 10)); isClosed {
		expect.NoError(t, s.Close(0))
	}
	return getPresentRun(s).ParentEnd
}

// takeSnapshot returns a function that rolls the disk back.
func (h *snapshotHost) takeSnapshot() (rollBack func()) {
	disk := h.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	stampID := h.stampID
	return func() { h.disk, h.stampID = disk, stampID }
}

func TestParentIsInterruptedAfterARollbackUnderARunningHost(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		host := newSnapshotHost(t)
		host.runDevice(t, true)
		rollBack := host.takeSnapshot()
		expect.Equal(t, "end before a snapshot and a restart", host.runDevice(t, isClosed), protocol.RunClosed)
		rollBack()
		expect.Equal(t, "end before a rollback", host.runDevice(t, true), protocol.RunInterrupted)
		expect.Equal(t, "end before the next restart", host.runDevice(t, true), protocol.RunClosed)
	}
}

func TestParentIsInterruptedIfTheWitnessCannotBeWritten(t *testing.T) {
	host := newSnapshotHost(t)
	host.witnessPath = filepath.Join(host.witnessPath, "missing")
	host.runDevice(t, true)
	expect.Equal(t, "end", host.runDevice(t, true), protocol.RunInterrupted)
}

func TestParentIsInterruptedAfterARollbackOfTheDiskAndTheMemory(t *testing.T) {
	host := newSnapshotHost(t)
	host.runDevice(t, true)
	rollBack, witness := host.takeSnapshot(), expect.Must(os.Readlink(host.witnessPath))
	host.runDevice(t, true)
	rollBack()
	expect.NoError(t, os.Remove(host.witnessPath), os.Symlink(witness, host.witnessPath))
	expect.Failure(t, host.runDevice(t, true) == protocol.RunClosed, "the parent run is stated as closed")
}
