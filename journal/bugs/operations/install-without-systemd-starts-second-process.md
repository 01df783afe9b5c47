# Without systemd, a second `install` did not reload the node

**Found by:** a review of the installer.

**Symptom:** The manual says to run `install` again after a change. Without systemd, that started a second process, which
failed on the first one's lock or port. The running node kept its old configuration, including revoked secrets.

**Cause:** The script always ended by running the node.

**Fix:** It first looks for a process with that exact command line and that same directory, and sends it SIGHUP.

**Test:** `TestInstallWithoutSystemdReloadsTheRunningNode`.

**Options:** A file with the process ID would miss a node that an earlier release's installer has started.
