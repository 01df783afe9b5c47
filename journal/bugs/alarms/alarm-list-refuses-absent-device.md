# An absent device's alarm could not be listed by its name

**Found by:** an independent test of the [fix that added this alarm](alarm-planned-device-gets-no-device-alarm.md).

**Symptom:** `alarm list` with the device's own pattern gave `not_found`.

**Cause:** A pattern had to match a registered device.

**Fix:** An unregistered device with an alarm matches too (cb67a0f).

**Test:** `TestAlarmOfAnUnregisteredDeviceIsListedByItsName`.
