# Alarms kept the former `lag_limits`

**Found by:** an independent test of the operator's tools.

**Symptom:** An alarm was `normal` on a value that was 25 s old, against a limit of 5 s.

**Cause:** The limits reached the state machine only with a change of the rules.

**Fix:** The leader proposes its own limits whenever those in force differ.

**Test:** `TestAlarmFollowsNewLagLimits`.

**Cost:** A new action in the log.
