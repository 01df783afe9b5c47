package cluster

import (
	"bytes"
	"os"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDamagedSealedFileInABackupFileCostsOnlyThatFile(t *testing.T) {
	t.Parallel()
	old := newTestCluster(t, 3)
	old.start(0, 1, 2)
	old.commit(old.waitForLeader(), "history", 3)
	old.sealFile("a.sst", 0, 1, 2)
	backup := old.waitForBackup()
	expect.Must(newTestCluster(t, 3).restore(0, BackupFile{bytes.NewReader(backup)}))

	offset := bytes.Index(backup, expect.Must(os.ReadFile(old.getSealedPath(0, "a.sst")))[:64])
	expect.Equal(t, "whether the backup has the content of a.sst", offset >= 0, true)
	backup[offset+32]++
	_, err := newTestCluster(t, 3).restore(0, BackupFile{bytes.NewReader(backup)})
	if err != nil {
		requireErrorText(t, err, "checksum mismatch")
	}
	expect.Failure(t, err != nil, "nothing is restored: %v", err)
}
