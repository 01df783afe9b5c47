# A removed channel's alarm outlasted its acknowledgement

**Found by:** an independent test of alarms and access control.

**Symptom:** Its alert still fired after 25 minutes.

**Cause:** Only a device's checkpoint removed such alarms, and the next can be hours away.

**Fix:** An acknowledgement removes them too.

**Test:** `TestAcknowledgementRemovesTheAlarmOfARemovedChannel`.

**Cost:** none.
