package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOpenFinishesAnInstallThatAPowerLossInterrupted(t *testing.T) {
	fs, pairs := vfs.NewCrashableMem(), map[string]string{"a": "1"}
	disk := openTestDisk(t, fs)
	log := disk.CreateLog("north")
	log.Reset(Snapshot{Position: Position{Term: 1, Index: 3}, FileID: writeTestState(t, disk, []byte("old"))})
	expect.NoError(t, disk.Seal(disk.Clock).Commit())
	staged := disk.BeginImport()
	for _, chunk := range exportChunks(t, pairs, []byte("new")) {
		expect.Must(staged.WriteChunk(chunk))
	}
	expect.NoError(t, log.InstallStore(staged))
	for range 2 {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		disk = openTestDisk(t, fs)
		log = disk.FindLog("north")
		expect.Equal(t, "store", readStore(t, disk, "north"), pairs)
		expect.Equal(t, "positions", []Position{log.Snapshot.Position, log.Last}, []Position{{2, 9}, {2, 9}})
		expect.NoError(t, disk.VerifyState(log.Snapshot.FileID))
	}
}
