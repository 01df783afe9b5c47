# One unreadable spool file stopped backfill and the next start

**Found by.** A design review, and then an independent test of devices.

**Symptom.** Reads of one file returned `EIO`. None of the 14,334 rows in the other files reached history, and a restart
failed.

**Cause.** Only a short or missing file counted as damage. Backfill retried other errors without limit, and `Open`
returned them.

**Fix.** A failed read is repeated in blocks of 4 KiB. `Open` skips unreadable blocks and declares no row lost. Backfill
retries for 20 s, and then treats those blocks as damage, unless the end mark is unreadable too.

**Options.** Treating the first error as damage would discard an intact backlog during a short fault of the whole disk.

**Tests.** `TestUnreadableFileCostsOnlyItsOwnRows`, `TestUnreadableBlockCostsOnlyItsOwnRows`,
`TestTransientReadErrorLosesNoRow`.

**Cost and limits.** Backfill waits 20 s for each such file. `Open` still fails if no file is readable, or on a missing
permission.
