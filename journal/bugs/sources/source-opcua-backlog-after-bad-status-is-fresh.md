# The first value of a backlog after a bad status was fresh

**Found by:** an independent test of the connectors.

**Symptom:** A reading that was 12 s old was live, and stayed in history at the time of its arrival.

**Cause:** A Good value with the timestamp from before the failure was taken for a resting one at once. The bad status
also counted as evidence that the value had held until then, and no backward change corrected a held sample.

**Fix:** Such a value waits for as long as the failure lasted, up to 5 s, plus 0.7 s. If the backlog continues even
later, its next change withdraws the samples held since the failure and those before it that it contradicts. A bad
status confirms nothing.

**Test:** `TestBacklogAfterABadStatusKeepsItsTimestamps`.

**Cost:** a resting tag keeps its bad status for up to 5.7 s longer, except with `timestamps: server`.
