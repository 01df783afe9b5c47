# A twin without a quorum answered paged reads with empty pages

**Found by.** An independent test of the clients, before the change that caused it was released.

**Symptom.** `announcements --lanes` reported both sites unavailable, although two twins served them.

**Cause.** A read over several sites skipped a site after any `unavailable` error, also one of this node alone.

**Fix.** It skips a site only if no replica answers for it, and this node answers for another.

**Tests.** `TestPagedReadsFailOverFromANodeWithoutAQuorum`.
