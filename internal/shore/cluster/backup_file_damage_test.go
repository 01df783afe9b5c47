package cluster

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDamagedSealedFileInABackupFileCostsOnlyThatFile(t *testing.T) {
	t.Parallel()
	old := newTestCluster(t, 3)
	old.start(0, 1, 2)
	old.commit(old.waitForLeader(), "history", 3)
	old.sealFile("a.sst", 0, 1, 2)
	old.sealFile("b.sst", 0, 1, 2)
	backup := old.waitForBackup()
	expect.Must(newTestCluster(t, 3).restore(0, BackupFile{bytes.NewReader(backup)}))

	content := expect.Must(os.ReadFile(old.getSealedPath(0, "a.sst")))
	for _, part := range [][]byte{content[:64], content[store.PartBytes:][:64]} {
		damaged, offset := slices.Clone(backup), bytes.Index(backup, part)
		expect.Equal(t, "whether the backup has the content of a.sst", offset >= 0, true)
		damaged[offset+32]++
		restored := newTestCluster(t, 3)
		expect.Must(restored.restore(0, BackupFile{bytes.NewReader(damaged)}))
		expect.Equal(t, "the restored files", expect.Must(filepath.Glob(restored.getSealedPath(0, "*.sst"))),
			[]string{restored.getSealedPath(0, "b.sst")})
		_, err := SummarizeBackup(bytes.NewReader(damaged), func(io.Reader) (uint64, error) { return 0, nil })
		requireErrorText(t, err, "checksum mismatch")
	}

	// The first occurrence of the name is in the manifest, which is among the pairs.
	backup[bytes.Index(backup, []byte("a.sst"))]++
	_, err := newTestCluster(t, 3).restore(0, BackupFile{bytes.NewReader(backup)})
	requireErrorText(t, err, "checksum mismatch")
}
