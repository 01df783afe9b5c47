# `apply` reused a generation

**Found by:** an independent test of the operator's tools.

**Symptom:** With a `state.yaml` from a backup, twins silently ignored a new rule.

**Cause:** The generation counted from the state. The generated files correct that only if they are newer.

**Fix:** A changed plan gets the Unix time in milliseconds as its generation, if that is higher. A twin logs an error if
it cannot apply its rules because of their generation.

**Test:** `TestDirectoryFromABackupReusesNoGeneration`, `TestIgnoredRulesAreReported`.

**Cost:** Generations have 13 digits.
