# After a restore, a re-added device repeated its alarms

**Found by:** an independent test of the operator's tools.

**Symptom:** Two acknowledged excursions were raised again.

**Cause:** A new alarm without a first reading took every repeated row for new.

**Fix:** It ignores repeated rows up to the stream's live value, if the lane had no pending row when the alarm was
created. Otherwise it evaluates them all, because a repeat does less harm than a miss.

**Test:** `TestReaddedDeviceRepeatsNoAlarmInItsRefill`.

**Cost:** One time per alarm in the state.
