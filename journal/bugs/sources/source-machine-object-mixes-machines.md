# Machines that only a nested object names entered one stream

**Found by:** an independent test of the input formats.

**Symptom:** The records of several `deviceInfo.deviceName` were stored as those of one device. So were those of several
turbines behind one `Station` column.

**Cause:** Outside a header, only a turbine counted as a machine, and only the nearest such field was compared.

**Fix:** An object named after a machine counts for the values beside it, also with a plain `id` or `name`. A station or
logger counts only if nothing else names a machine.

**Test:** `TestScenarios/machines.txt`.
