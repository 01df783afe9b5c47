# Six exports of one token blocked another token's

**Found by.** An independent test of reads.

**Symptom.** An export of 10 samples failed after 5 s.

**Cause.** One token could hold all six scans of a site, each for a device's whole range.

**Fix.** A token holds at most five. A waiting stream sends heartbeats. A time slice of 2 s per scan was removed
again: where a decode took that long, concurrent exports sent one message per decode.

**Tests.** `TestHistoryStreamSendsHeartbeatsWhileItsTokenHasNoScanSlot`.

**Cost and limits.** One token, and one PromQL query, runs five scans at a time instead of six.
