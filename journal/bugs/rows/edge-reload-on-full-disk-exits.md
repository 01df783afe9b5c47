# A reload ended a device whose disk was full

**Found by.** An independent test of devices.

**Symptom.** SIGHUP made the device exit with status 1, although live data had been flowing.

**Cause.** The error of the last sync ended the loop of reloads. A change of type had the same fault.

**Fix.** Both log the error and continue. The next device repeats the sync, and lost rows still decide the exit status.
A failure to store a changed type is a warning too.

**Options.** Ignoring the error entirely would give status 0 after the disk had refused unsaved rows.

**Tests.** `TestFailedSyncDoesNotEndAReload`.

**Cost and limits.** A type that could not be stored is learned again after the next start.
