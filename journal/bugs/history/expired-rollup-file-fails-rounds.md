# A round of sealing needed a file that had expired

**Found by.** The seeded simulation: `TestSealingAndExpiryUnderRandomFaults`, seed 13100058.

**Symptom.** A replica that had just got a snapshot failed a round with "lacks a file of sealed history", although it lacked none
afterwards.

**Cause.** The round looked for the last live summary of a stopped stream in a file beyond `rollup_retention`. The manifest still
listed it, and no peer had it.

**Fix.** A round skips the windows before the rollups' horizon.

**Tests.** `TestMissingFileOfExpiredRollupsFailsNoRound`. The seed passes.
