# Retiring twins by the manual lost a removed site

**Found by:** an independent test of the operator's tools.

**Symptom:** `status` showed no replica on three drained twins, so they were deleted. The removed site, added again, had 0 of
120,000 samples.

**Cause:** `status` named a removed site's replicas only while they were unready.

**Fix:** It also names those that have yet to move.

**Test:** Only the reproduction, which passes. No Go test covers it yet.
