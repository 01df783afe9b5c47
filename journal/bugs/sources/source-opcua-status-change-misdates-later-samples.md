# One bad status misdated all later samples of a late tag

**Found by:** an independent test of the connectors.

**Symptom:** With a latency of 400 ms and one status stamped by the server, 150 of 150 later samples were 400 ms late.

**Cause:** A timestamp before the previous sample was replaced, and the replacement put the next one out of order too.

**Fix:** Such a sample keeps its time and enters history only. If no other follows within its latency, its value is held
from the time of its publication.

**Test:** `TestLateChangesKeepTheirTimesAfterABadStatus`, `TestRestingValueIsHeldAgainAfterABadStatus`.
