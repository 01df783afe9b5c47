# A restart on a read-only spool was refused as a second device

**Found by.** An independent test of the core.

**Symptom.** 132 rows were lost with the link up, during the 11 s of the refusal.

**Cause.** A start could not store its boot count, so the next one used it again.

**Fix.** Such a start adds the host's uptime in milliseconds to its count.

**Tests.** `TestBootCountRisesOnAReadOnlyDisk`.

**Cost and limits.** The first start after the host's restart still waits for the name. The downtime is an `uncertain`
gap with the reason `lost`.
