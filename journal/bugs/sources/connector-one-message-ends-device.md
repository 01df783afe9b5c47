# One retained message ended the device at every start

**Found by.** An independent test of the connectors.

**Symptom.** A message dated `9999-12-31T23:59:59.9999999`, west of UTC, ended the device with status 1.

**Cause.** The reader checked only the lower limit of a time. The device refused the row, and the source took that for a
failed device.

**Fix.** The reader skips any record from the year 9999 on, with a warning that names its topic or line. The device's
own limit would not do, because a time resolution can move a timestamp past it.

**Test.** `TestPlaceholderTimeIsSkipped`. It failed before the fix. The reproduction on real processes and its control
give the right result.

**Cost.** A record dated in the year 9999 no longer enters history.
