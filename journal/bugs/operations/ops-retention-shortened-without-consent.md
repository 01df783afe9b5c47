# `apply` shortened retention without consent

**Found by:** an independent test of the operator's tools.

**Symptom:** Without the nodes' directories, `retention` fell from 365d to 36d and `spool_retention` from 72h to 1m,
with status 0.

**Cause:** The former limits came from the generated files, and a missing file counted as the default or as a new
device.

**Fix:** `state.yaml` records all four limits. For the state of an earlier release they come from the generated files,
and a limit that neither has needs consent.

**Test:** `TestReductionsNeedConsentWithoutTheNodeDirectories`.

**Cost:** the first `apply` after an upgrade asks once if the nodes' directories are absent.
