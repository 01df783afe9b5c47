# An empty scope granted every site

**Found by:** an independent test of alarms and access control.

**Symptom:** After the last site was deleted from a token's `sites`, its secret could suppress the alarms of any site.

**Cause:** `sites: []`, a bare `sites:` and no key all decoded to a list of length 0, which means no scope.

**Fix:** The YAML check refuses the first two, in the plan and in a twin's configuration. It runs before decoding, where
a bare key still differs from an absent one.

**Test:** `TestPrepareRefusesWhatANodeWouldRefuse`.

**Cost:** a plan that says `sites: []` for all sites must drop the key.
