# A failed row was good if its error cell had a period

**Found by:** an independent, model-made test, on simulated data (`sources-error-cell-with-period-is-good`).

**Symptom:** "Sensor timed out.", `3.0` and any code under `Error Code` left the row good.

**Cause:** Each cell with a period or comma counted as a measurement, and the column's name was matched with its spaces.

**Fix:** Only the numbers of a column that has had a fraction are measurements, and the name is normalized.

**Test:** `TestFailedReadingWithAnIntegerStatusOrErrorCodeIsNotGood`.

**Cost:** On a new device, a row with a turbine's own `Error Code` is skipped, with a message, until `mapping.ignore` lists the column.
