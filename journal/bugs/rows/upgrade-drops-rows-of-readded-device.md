# An upgrade could drop saved rows of a re-added device

**Found by:** an independent review of [the fix for re-added devices](../operations/ops-readded-device-misses-alarms.md), which had
caused it. No release has it, and it was not reproduced on real processes.

**Cause:** An upgraded twin applies the end of the earlier release's log again. It refused a removed device's registration
there too, and with it the rows that the release had acknowledged.

**Fix:** The refusal starts with the log's first alarm command of the present version, which a leader proposes at once.

**Test:** `TestLogOfAnEarlierReleaseKeepsTheRegistrationOfARemovedDevice`.
