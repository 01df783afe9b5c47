# The export of a stopped channel timed out

**Found by.** An independent test of reads.

**Symptom.** `no message for 5s` on all three healthy twins.

**Cause.** A history stream sent nothing while it decoded spans without a selected sample, or waited for a slot.

**Fix.** It sends a heartbeat in both states. One that is blocked otherwise stays silent, so its client still fails
over.

**Tests.** `TestHistoryStreamSendsHeartbeatsWhileItsTokenHasNoScanSlot` covers the heartbeat of a wait. The reproduction
covers that of decoding.
