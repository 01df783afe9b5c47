# `watch` left a stream as fresh after a channel list change

**Found by.** An independent test of reads.

**Symptom.** No `STALE` line followed for a stream whose device had reloaded its list.

**Cause.** The command tracked streams by the address of their device, which a new list replaces.

**Fix.** It tracks them by name, and also prints a removed stream as stale.

**Tests.** `TestWatchPrintsStaleAfterAChannelListChange`.
