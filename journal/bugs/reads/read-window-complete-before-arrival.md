# A window was complete before its last seconds had arrived

**Found by.** An independent test of reads.

**Symptom.** A window had completeness 1 and the mean 100, and later 333.

**Cause.** The present counted as the next sample, so up to one gap threshold after the newest sample was complete.

**Fix.** The time after the newest sample's hold is complete only once the next sample has arrived.

**Tests.** `TestWindowIsNotCompleteBeforeItsLastSamplesArrive`.

**Cost and limits.** History shows no gap for that time before the threshold has passed. One would put a warning on
every PromQL query up to the present.
