# Success was reported after rows were lost

**Found by.** An independent test of devices.

**Symptom.** A disk filled during an outage. `twinsync device` exited with status 0, and history had 11,287 of 20,000
rows.

**Cause.** `WaitUntilSaved` counted only the losses during its own call. A reload or a change of type opened a new
device, which knew of no loss.

**Fix.** `WaitUntilSaved` returns every loss since `Open`, and those of earlier runs that shore did not know at `Open`.
It waits until shore has the report. The program keeps the error across reloads, with the new `GetLossError`. `Sync`
fails for a loss since its last call, and while the disk lacks an unsaved row.

**Options.** Returning a loss only once would let a retry confirm lost rows. Using the count of all runs would fail
every later run of the directory.

**Tests.** `TestEarlierLossFailsSyncAndEveryWait`, `TestLossOfAnEarlierRunFailsTheRunThatReportsIt`,
`TestLossBeforeAReloadFailsTheRun`.

**Cost and limits.** After a loss, `WaitUntilSaved` fails until the device is opened again. A program that continues can
compare `Status().RowsLost`. The error for an earlier run's loss names no cause, because none is stored.
