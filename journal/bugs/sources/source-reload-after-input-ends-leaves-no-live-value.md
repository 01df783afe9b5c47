# A reload after the input's end left the newest readings without a live value

**Found by:** an independent test of the [fix that caused it](../operations/ops-device-ignores-reload-after-input-ends.md).

**Symptom:** A file ended during an outage, and the device was reloaded. It exited with status 0, and history had the rows,
but the live value was still the earlier one.

**Cause:** That fix restarted the device, and an earlier run's samples never become live.

**Fix:** After the input's end only the connections matter, so a reload replaces only those, through `Device.Reconnect`.

**Test:** `TestNodeReloadsAfterItsInputHasEnded`.
