# A restart read the whole spool while writes waited

**Found by.** An independent test of devices.

**Symptom.** With 1.7 GiB in the spool, `Write` blocked for about 3 s after a restart, and its reading was dated 3 s
late.

**Cause.** To estimate an earlier run's clock, the first mapping to cluster time scanned every row of that run, under
the device's mutex.

**Fix.** It reads the run's first row, and the tail of its last file. In the same case, the longest `Write` now takes 5
ms.

**Options.** A stored mark for runs without provisional rows would not help a run that was offline throughout, or an
existing spool.

**Tests.** `TestFirstMappingReadsOnlyTheEndsOfAnEarlierRun`.

**Cost and limits.** About 32 KiB are still read for each run that never learned cluster time.

`Write` also reads the clock before it takes the mutex, so no wait moves its timestamp
(`TestDelayedWriteHasTheTimeOfItsCall`).
