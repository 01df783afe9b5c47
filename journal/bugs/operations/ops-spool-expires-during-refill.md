# Saved readings expired during a refill

**Found by.** An independent test of the operator's tools.

**Symptom.** A backup whose age was 85% of `spool_retention` was restored over a slow link. 20 saved readings of a `low`
channel were gone.

**Cause.** Backfill finishes one lane before the next, and retention dropped the oldest `low` rows while they waited.

**Fix.** No pending row expires while a refill has pending rows. Later rows wait behind those, so they are kept too.

**Options.** Sending the oldest rows of all lanes first would still lose rows on a slow link, and would delay `high`
history.

**Tests.** `TestRowsThatAwaitARefillDoNotExpire`.

**Cost and limits.** During a refill only the size limit bounds the spool.
