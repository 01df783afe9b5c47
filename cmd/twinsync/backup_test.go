package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func checkReplacementBy(path string, names ...string) error {
	var sites []cluster.SiteSummary
	for _, name := range names {
		sites = append(sites, cluster.SiteSummary{Site: name})
	}
	_, err := checkBackupReplacement(path, sites, nil)
	return err
}

func TestBackupDoesNotReplaceAFileWithAnotherSite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shore.backup")
	expect.NoError(t, checkReplacementBy(path, "south"))
	// One frame with the start of a header chunk; see docs/format/cluster.md.
	expect.NoError(t, os.WriteFile(path, []byte("twinsync backup 1\n\x0a\x00\x00\x00\x01\x01\x01\x00\x05north"), 0o600))
	expect.NoError(t, checkReplacementBy(path, "north", "south"))
	if err := checkReplacementBy(path, "south"); !strings.Contains(fmt.Sprint(err), "holds site north") {
		t.Errorf("the error is %v, expected one that names site north", err)
	}
}

func TestUnreadableBackupIsNotReplaced(t *testing.T) {
	// A directory opens, and its read fails.
	expect.Equal(t, "is refused", checkReplacementBy(t.TempDir(), "fenmark") != nil, true)
}

func TestBackupThatCanHaveTheLastCopyOfASealedFileIsNotReplaced(t *testing.T) {
	whole := []cluster.SiteSummary{{Site: "north", FileNames: []string{"a.sst", "b.sst"}}}
	lacking := []cluster.SiteSummary{{Site: "north", FileNames: []string{"b.sst"}, LostNames: []string{"a.sst"}}}
	_, err := compareBackups(whole, lacking, nil)
	expect.Equal(t, "the error names the file", strings.Contains(fmt.Sprint(err), "a.sst"), true)
	expect.Must(compareBackups(lacking, lacking, nil))
	expect.Must(compareBackups(lacking, whole, nil))
}
