package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBackupDoesNotReplaceAFileWithAnotherSite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shore.backup")
	expect.NoError(t, checkBackupReplacement(path, []string{"south"}))
	// One frame with the start of a header chunk; see docs/format/cluster.md.
	expect.NoError(t, os.WriteFile(path, []byte("twinsync backup 1\n\x0a\x00\x00\x00\x01\x01\x01\x00\x05north"), 0o600))
	expect.NoError(t, checkBackupReplacement(path, []string{"north", "south"}))
	err := checkBackupReplacement(path, []string{"south"})
	if err == nil || !strings.Contains(err.Error(), "holds site north") {
		t.Errorf("the error is %v, expected one that names site north", err)
	}
}
