# Connections without a token had no limit

**Found by.** A review of the journal.

**Symptom.** Nothing but timeouts bounded the memory and descriptors that a caller without a token could hold.

**Cause.** Admission starts after authentication.

**Fix.** A node keeps at most 4,096 connections that have shown no valid token, and closes the oldest. Requests to the
health and reflection services have at most 4 KiB.

**Tests.** `TestConnectionsWithoutATokenEvictOnlyEachOther`.
