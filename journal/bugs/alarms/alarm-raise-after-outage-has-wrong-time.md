# An excursion that outlasted a link cut was dated at the reconnection

**Found by:** an independent test of alarms.

**Symptom:** The only raise was 25 s after the start, although history was complete.

**Cause:** Backfill found the excursion raised, and discarded its earlier decision.

**Fix:** When no gap is left between the two decisions, a `corrected` event gives the earlier time. That includes an on
delay that began in the gap, unless it was suspended after the gap.

**Other options:** A correction as soon as the earlier decision arrives is wrong if the rest of the gap has a clear. A
second raise would demand a second acknowledgement.

**Test:** `TestBackfillCorrectsTheTimeOfARaise`.

**Cost:** The API has a new event kind.
