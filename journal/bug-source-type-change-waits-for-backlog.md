# An automatic change of type made a piped source stale for 15 s

**Found by:** a review of the device's restarts.

**Symptom:** With a backlog on a link of 100 kbit/s, the first fraction in an exact channel made a `high` value 16.8 s old.

**Cause:** The device restarts for a new type. It first waited until shore had saved everything, although only the live
values of channels that the input may not repeat need that run.

**Fix:** It waits only for live values, and only for those that the row with the new type does not replace
(`Device.WaitUntilLive`). The first step alone gave 2.8 s, and both 1.8 s.

**Test:** `TestChangeOfTypeWaitsOnlyForValuesThatItsRowDoesNotReplace`.

**Cost and limit:** None measured. A source whose rows hold different channels still waits for one frame and its round trip.
