# An automatic change of type made a piped source stale for 15 s

**Found by:** a review of the device's restarts.

**Symptom:** With a backlog on a link of 100 kbit/s, the first fraction in an exact channel made a `high` value 16.8 s old.

**Cause:** The device restarts for a new type. It first waited until shore had saved everything, although only live frames
need that run.

**Fix:** It waits only for those (`Device.WaitUntilLive`). The value is then 2.8 s old at most.

Skipping the wait for channels that the next row replaces gave 1.8 s, and was undone. An independent test showed that the
open frame then became backfill, so a watch missed 3 of 5 guarded excursions (`source-type-change-hides-excursion-from-watch`).

**Test:** `TestChangeOfTypeWaitsForLiveValuesButNotForTheBacklog`.

**Cost and limit:** A `low` frame, its round trip and the restart can still make `high` stale for about a second.
