package deploy

import (
	"regexp"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBackupUnitOwnsWhatRootHasWritten(t *testing.T) {
	unit := readText("../../../deploy/systemd", "twinsync-backup@.service")
	user := regexp.MustCompile(`(?m)^User=(.+)$`).FindStringSubmatch(unit)[1]
	destination := regexp.MustCompile(`(?m)^ExecStart=.* (\S+)$`).FindStringSubmatch(unit)[1]
	expect.Equal(t, "the destination", destination, "/var/backups/twinsync/")
	expectText(t, unit, "\nExecStartPre=+/bin/chown -R "+user+": "+destination+"\n")
}
