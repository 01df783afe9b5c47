# A second bad OPC UA status hid held samples from a late change

**Found by:** an independent test of the connectors.

**Symptom:** A tag failed twice and returned with its old value. A backlog then brought an earlier change, and over 30
held samples after it stayed good.

**Cause:** Each failure overwrote the times from before the previous one.

**Fix:** The times are collected over all failures.

**Test:** `TestLateChangeWithdrawsTheSamplesBeforeTwoBadStatuses`.

**Cost:** None. A status that itself arrives late [stays open](held-values-without-a-flag.md).
