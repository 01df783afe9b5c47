# Retiring a removed site's twins lost its history

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** `status` showed no replica on the drained twins while the copy had only begun. After their deletion, the
site had 0 of 120,000 samples.

**Cause:** A twin reported a removed site's replica only if the plan placed it there.

**Fix:** A twin that holds one elsewhere names it in `status`, and fails `/readyz`, until it has moved.

**Test:** The script `ops-retiring-twins-loses-removed-site`, which now keeps all samples. There is no Go test yet.
