# A lost file of rollups failed windows up to 32 days away

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-lost-file-fails-windows-of-other-days`. The fix of `counter-fault-at-boundary-loses-increase` caused it.

**Symptom.** With the file of day 1 lost, a device's windows of day 11 were `unavailable`, also those of its power.

**Cause.** A read searches up to 32 days for a counter's neighbouring samples, and returned every error of that search.

**Fix.** An unavailable file ends the search. The windows that could depend on its result have no increase: those within
an hour of the counter's nearest good sample, and those up to where it leaves 0. All other statistics are answered.

**Test.** `TestLostFileOfRollupsFailsNoWindowsOfOtherDays`.

**Cost.** The search does not go day by day, so such an increase can be absent although a nearer file has the sample.
