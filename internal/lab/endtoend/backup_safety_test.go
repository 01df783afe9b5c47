//go:build faults

package endtoend_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// expectUnchangedBackup requires that a backup to the file at path fails with reason, and goes to another file.
func (s *site) expectUnchangedBackup(path, reason string) {
	before := expect.Must(os.ReadFile(path))
	output, err := newCommand(s.t, "backup", "--config", s.getPath("twin-1", "config.yaml"), path).CombinedOutput()
	expect.Equal(s.t, "the backup has failed", err != nil, true)
	s.requireSuccess(findText(string(output), reason))
	expect.Equal(s.t, "the file is unchanged", bytes.Equal(expect.Must(os.ReadFile(path)), before), true)
	expect.Must(os.Stat(path + ".new"))
}

func (s *site) startReadyTwins() {
	for _, twin := range s.plan.Twins {
		s.startTwin(twin.Name)
	}
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
	}
}

func TestBackupFileOutlastsEmptyTwinsAndIsKeptAfterARestore(t *testing.T) {
	o, pump := startRolloutSite(t)
	readings, path := pump.finish(), filepath.Join(t.TempDir(), "shore.backup")
	o.expectHistory(speedStream, readings)
	for range 2 {
		o.runOperatorCommand("backup", "twin-1", path)
	}
	expect.Equal(t, "the files of one epoch", expect.Must(filepath.Glob(filepath.Dir(path)+"/*")), []string{path})
	o.destroyTwins("twin-1", "twin-2", "twin-3")
	o.startReadyTwins()
	o.expectUnchangedBackup(path, "another epoch of site north")

	o.destroyTwins("twin-1", "twin-2", "twin-3")
	o.runOperatorCommand("restore", "twin-1", path)
	o.startReadyTwins()
	o.expectHistory(speedStream, readings)
	o.runOperatorCommand("backup", "twin-1", path)
	expect.Equal(t, "the count of kept files", len(expect.Must(filepath.Glob(path+".????????????????"))), 1)
}
