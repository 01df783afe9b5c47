# Rollups of an unknown definition vanished

**Found by.** A model-made review of the design.

**Symptom.** No user has seen it. A build that changed a constant of gap thresholds would have dropped old statistics
without an error, and its next rewrite for good.

**Cause.** A hash that matched no channel list was taken for that of an expired list.

**Fix.** It is an error unless a list of the device has expired, and a test pins the hashes.

**Tests.** `TestSealedRollupsOfAnUnknownDefinitionAreRefusedAndKept`, `TestHashesOfDefinitionsNeverChange`.
