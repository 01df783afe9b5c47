# A standby took over at the estimate of the throttled gateway

**Found by:** a rerun of `gray-rate-limited-gateway-keeps-devices`, which failed once on a busy machine. Load was not the cause: one of 17 further runs failed, and one of 60 traced runs showed the cause.

**Symptom:** The devices moved in time, but the new gateway sent 38 of its 990 kbps, and `high` was stale for 2.7 to 7.4 s instead of 1.7.

**Cause:** A standby adopts the active gateway's estimate in each tick, or its trial's rate if the previous tick has found that faster. One acknowledgement can pass the trial and bring the
lower estimate. If a tenth of the devices moved within the next 20 ms, the adoption ended before the trial had counted.

**Fix:** The trial is compared in the same call that adopts an estimate, and once more in the call that ends the adoption.

**Test:** `TestTakeoverStartsAtTheRateOfATrialThatHasJustPassed`.

**Cost:** None.
