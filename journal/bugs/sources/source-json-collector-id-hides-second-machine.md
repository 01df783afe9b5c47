# A collector's `deviceId` hid a changing `deviceData.id`

**Found by:** an independent test of [an unreleased fix](source-json-record-id-is-taken-for-machine.md), which
caused it.

**Symptom:** Two turbines behind one gateway became one stream's good values.

**Cause:** `deviceId` counted as the machine's name, and so `deviceData.id` as a counter.

**Fix:** Only a field that names a turbine does that.

**Test:** `machines.txt` in `internal/schema/record/testdata`.

**Cost:** None.
