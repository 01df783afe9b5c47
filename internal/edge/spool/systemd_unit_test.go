package spool

import (
	"os"
	"os/exec"
	"os/user"
	"regexp"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestStartOfTheSystemdUnitKeepsTheCloseStampsID(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	directory := expect.Must(OpenDiskDirectory(path))
	defer func() { expect.NoError(t, directory.Close()) }()
	expect.NoError(t, expect.Must(directory.Create(closeStampName)).Close())
	expectedID := expect.Must(directory.GetFileID(closeStampName))
	time.Sleep(20 * time.Millisecond) // The ctime can have the resolution of a 10 ms tick.

	unit := expect.Must(os.ReadFile("../../../deploy/systemd/twinsync-device@.service"))
	command := regexp.MustCompile(`(?m)^ExecStartPre=\+(.*)`).FindSubmatch(unit)[1]
	replacer := strings.NewReplacer("/var/lib/twinsync/%i", path, "twinsync", expect.Must(user.Current()).Username)
	arguments := strings.Fields(replacer.Replace(string(command)))
	process := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	process.Env = []string{"PATH=/usr/bin:/bin"}
	if output, err := process.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", arguments, err, output)
	}
	expect.Equal(t, "the stamp's ID", expect.Must(directory.GetFileID(closeStampName)), expectedID)
}
