# A change of type hid an excursion from a watch

**Found by:** an independent test of [an unreleased fix](source-type-change-waits-for-backlog.md), which caused it.

**Symptom:** A watch showed 2 of 5 guarded excursions that a piped source had just before a new type.

**Cause:** The device restarted at once if the next row replaced every channel, so its open frame became backfill.

**Fix:** It waits for all live frames again. The watch shows 5 of 5.

**Test:** Only the reproduction; the fix removes code.

**Cost:** The oldest `high` value at a change of type is 2.8 s old in place of 1.8 s.
