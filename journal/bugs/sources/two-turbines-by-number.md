# Turbines with a number entered one stream

**Found by:** an independent test with files as users save them.

**Symptom:** `probe` and `--suggest` silently merged the rows of `turbine_num` 1 and 2.

**Cause:** The suffix was unknown, and `probe` did not check the order of timestamps.

**Fix:** `num`, `nummer`, `idx` and `index` name a machine. For any other name, `probe` reports timestamps that do not
ascend.

**Test:** `TestScenarios/ambiguities.txt`. `TestProbeReportsRepeatedTimestamps`.
