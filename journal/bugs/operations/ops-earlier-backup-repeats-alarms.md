# After an upgrade, backfill repeated the second release's alarms

**Found by:** an independent test of the operator's tools.

**Symptom:** Three acknowledged excursions were raised again.

**Cause:** Converted state has no positions, so every row with a refused timestamp counted as new.

**Fix:** Such a row is skipped if the next accepted timestamp, or else its own, shows that it precedes the converted
state's last reading.

**Test:** `TestScenarios/version1_refused`.

**Cost:** none.
