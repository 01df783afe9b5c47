# Absent devices raised the `link` alarm when they returned

**Found by:** an independent test of the [fix that caused it](alarm-planned-device-gets-no-device-alarm.md).

**Symptom:** After an empty start with most devices absent, the critical `link` alarm fired as they registered.

**Cause:** Devices that had registered, but had sent no frame yet, counted toward that alarm.

**Fix:** They no longer count (cb67a0f).

**Test:** `TestPlannedDeviceThatNeverRegistersGetsADeviceAlarm`.
