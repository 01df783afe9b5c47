# `low` missed a longer lag limit after a surge

**Found by:** a test of the gateway, as an expected failure. One more byte in each status, for the capability `load-levels`, moved
the lag from 65 to 81 s and failed a second test.

**Symptom:** With limits of 10 and 60 s, and a surge to ten times the link's rate, 11 of 24 lengths of the surge made `low` late, by up to 23 s.

**Cause:** There were two. The link ordered `normal` and `low` by the lag limit less the time in its queue. A frame is requested only
when it is due, so one of `low` then waited there for up to 50 s more. And restoration ended decimation while lanes still held the
surge's rows, which became frames at once.

**Fix:** The link serves the two in the order of arrival, which is the same for equal limits. Decimation lasts until the surge's rows
are gone. The first alone left 2 of the 24 late, and both together none.

**Wrong guess:** A limit on the whole backlog also passed, but would keep lanes with a limit of 20 minutes decimated for ever.

**Test:** `TestLongerLagLimitHoldsAfterALongSurge`.
