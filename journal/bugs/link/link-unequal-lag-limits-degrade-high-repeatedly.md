# Unequal lag limits degraded `high` repeatedly

**Found by:** an independent test of [an earlier fix](link-long-low-limit-makes-normal-stale.md).

**Symptom:** With `{normal: 3s, low: 60s}`, a constant overload widened `high` 84 to 162 times in 75 s, although
decimating the other lanes was enough.

**Cause:** That fix tested the load of every stage over the shorter interval too, including the stages of `high`.

**Fix:** That part is undone. The limit on a frame's rows stays.

**Test:** The reproduction of the same name. There is no Go test.
