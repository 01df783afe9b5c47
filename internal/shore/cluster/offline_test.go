package cluster

import (
	"testing"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestForcedRecoveryRefusesAMissingSnapshotFile(t *testing.T) {
	directory := t.TempDir()
	expect.NoError(t, changeDisk(directory, func(disk *storage.Disk) error {
		disk.CreateLog(testSite).Reset(storage.Snapshot{Position: storage.Position{Term: 1, Index: 5}, FileID: 7})
		return nil
	}))
	requireErrorText(t, ForceRecovery(directory, testSite), "is unusable")
}
