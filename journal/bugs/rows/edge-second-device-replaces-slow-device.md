# A second device replaced an idle one

**Found by:** an independent test of the device package.

**Symptom:** A device wrote once per 10 minutes. After about 70 s a second device with its credential took over through
the standby gateway, and the first one's readings no longer became live.

**Cause:** Shore took silence for a stopped device, and an idle device sent nothing. With `high` channels, 3 s of a
silent source sufficed.

**Fix:** An idle device sends a keepalive after a third of that timeout. A replaced device is refused in answer, as it
is for a frame. An unsaved keepalive does not delay `WaitUntilSaved`.

**Options:** Gateways' health reports name a device, not an incarnation, so they cannot tell the two apart. A probe at
each conflict would delay every legitimate replacement. Neither was built.

**Test:** `TestIdleDeviceIsNeverSilentForItsOwnerTimeout` and `TestKeepalivesHoldTheNameOfAnIdleDevice`.

**Cost:** A new control message with 2 bytes of payload, at most once a second, from idle devices only.
