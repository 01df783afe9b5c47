# A narrowed rule repeated an acknowledged raise

**Found by:** an independent test of alarms.

**Symptom:** A stream left its rule during an outage, and backfill raised its acknowledged excursion again.

**Cause:** The removal made the alarm inactive without a decision, so the next active one was a transition.

**Fix:** The removal is an edit's decision, which [moves after such
readings](alarm-edit-after-restart-repeats-raise.md).

**Test:** `TestRestartInTransitRepeatsNoRaiseOfANarrowedRule`.

**Cost:** None.
