# Exports of samples ignored --timezone

**Found by.** A model-made input in the style of public reports. The reproduction is `sample-export-ignores-timezone`.

**Symptom.** CSV and JSON Lines stayed in UTC.

**Cause.** Only windows got the zone.

**Fix.** The text formats have its offset.

**Tests.** `TestHistoryWritesSamplesInItsTimeZone`.
