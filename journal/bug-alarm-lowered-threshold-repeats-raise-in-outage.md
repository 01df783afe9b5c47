# Backfill repeated an edit's raise

**Found by:** an independent test of the fix for readings in transit.

**Symptom:** A lower threshold or a shorter delay raised the live value during a short outage, and backfill raised the
same excursion again.

**Cause:** The edit's raise moved after the first live reading, which had ended the excursion. Backfill then found an
excursion without a raise before that reading.

**Fix:** A reading that is clear under both rules ends the edit's excursion, and the raise stays before it.

**What failed:** Applying that to rules with an off delay cleared them too early in the simulation. They can still
repeat the raise.

**Test:** `TestBackfillOfTheExcursionThatAnEditHasRaisedRepeatsNoRaise`.

**Cost:** None.
