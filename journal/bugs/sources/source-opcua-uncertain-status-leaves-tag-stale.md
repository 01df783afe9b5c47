# A second of bad statuses left a tag stale

**Found by:** an independent test of the connectors.

**Symptom:** After ten Uncertain values, a resting tag had no samples, also after a restart.

**Cause:** Bad samples have no number, so they counted as a value that the server restamps.

**Fix:** Only good values count as repeated.

**Test:** `TestBadSamplesDoNotShowRestamping`.
