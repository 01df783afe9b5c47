# Chatter absorbed a raise after a quiet minute

**Found by:** an independent test of alarms and access control.

**Symptom:** 90 s after 11 raises, an excursion of 15 s gave no event and no notification.

**Cause:** Periods were fixed, and the first could never settle, so an episode outlasted its last raise by up to 120 s.

**Fix:** A limiter keeps the times of its last three onsets, and settles a minute after the oldest. That also applies to
a held `undetermined`. Settling empties the bucket, so the next burst is reported singly again.

**Test:** `TestExcursionAfterAQuietMinuteIsRaised`.

**Cost:** an alarm that hovers around three raises a minute has more single events.
