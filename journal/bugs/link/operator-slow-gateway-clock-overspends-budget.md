# A wrong wall clock made a gateway forget a link's usage

**Found by:** reading, and an independent, model-made test of the operator's tools. The reproduction is `operator-slow-gateway-clock-overspends-budget`.

**Symptom:** A gateway that restarted two days behind while shore had no quorum spent an exhausted link again: 556 to 582 kB of 500.

**Cause:** The wall clock selected the period, and `credential.pem.usage` was then overwritten with that period's zero. A corrected clock did not bring the total back.

**Fix:** The file keeps the last total of a period that shore has stated apart from one that is only assumed. The wall clock cannot select an earlier day than that.

**Test:** `TestStartWithAWrongWallClockKeepsTheStoredUsage`.

**Cost:** None. A clock that is ahead cannot be told from a new period, so the gateway still spends its ration until the clock is corrected or shore answers.
