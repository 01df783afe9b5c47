# A value was held ahead of a backlog after a long stall

**Found by:** a review after `TestScansThroughAsyncua` had withdrawn samples on a starved machine.

**Symptom:** After a stall or disconnection of over 5 s, the last value of an active source was held and fresh within a
second, while its backlog could still come.

**Cause:** The wait of 5 s for a silent source ran during the stall, and a new session forgot that the source was
active.

**Fix:** The wait counts from the end of the stall, and a session inherits the activity.

**Test:** `TestActiveSourceHasTimeForItsBacklogAfterAStall`.

**Cost:** if the whole source came to rest during the stall, its values are stale for 5 s longer.
