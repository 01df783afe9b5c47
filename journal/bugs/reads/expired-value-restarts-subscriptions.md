# One contradicted value restarted every subscription of its site

**Found by.** An independent review of commit 9a15d75, before its release.

**Symptom.** When backfill made a slow value stale, all subscriptions and watches of the site got a snapshot with
`missed`, and lost the samples and events of that entry.

**Cause.** The twin emptied its ring of batches, because a batch could not state that a value had expired.

**Fix.** `Batch.Expired` names the values, and their lanes are restated. A watch reports the stream stale, and a
subscription names it in `expired_streams`, so no sample is repeated.

**Tests.** `TestContradictedValueExpiresWithoutASnapshot`.

**Cost and limits.** A subscriber that ignores the new field ages the value as it did in the last release.
