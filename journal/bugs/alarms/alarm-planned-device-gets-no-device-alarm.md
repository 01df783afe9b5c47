# After the loss of all twins, a cut-off device got no alarm

Superseded by [One configuration in each site's log](../../decisions/site-config.md).

**Found by:** an audit with simulated devices.

**Symptom:** Two devices were cut off while all twins were wiped. Neither got a `device` alarm.

**Cause:** Only registered devices had alarms, and the log did not have the planned ones.

**Fix:** Once a device shows that the site has run before, a command names the planned devices. Those that do not
register within a minute get the alarm. A new site raises none, because its devices need not be installed yet.

**What failed:** An independent test found two faults of the first version. Devices that had registered but sent no frame
yet raised the `link` alarm, and `alarm list` refused the name of an unregistered device.

**Test:** `TestPlannedDeviceThatNeverRegistersGetsADeviceAlarm`.

**Cost:** After such a loss, a planned device that was never installed gets the alarm too.
