# A blank list item granted every site

**Found by:** an independent test of the operator's tools.

**Symptom:** A token with `sites: [~]` reached all sites.

**Cause:** The check counted items that the YAML library drops.

**Fix:** A list of blank items counts as empty, and is refused.

**Test:** `TestPrepareRefusesWhatANodeWouldRefuse`.
