# A device whose input had ended ignored reloads

**Found by:** an independent test of the operator's tools.

**Symptom:** While `twinsync device < file` waited for shore, SIGHUP had no effect. The device kept a wrong address or a
revoked gateway, and waited without end.

**Cause:** Only the wait for the source received reloads, and it dropped one that coincided with the input's end.

**Fix:** The wait for shore receives reloads too, and [reconnects](../sources/source-reload-after-input-ends-leaves-no-live-value.md) the device.

**Test:** `TestNodeReloadsAfterItsInputHasEnded`.
