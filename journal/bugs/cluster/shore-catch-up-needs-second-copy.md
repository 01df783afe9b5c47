# A twin whose disk was over half full could not catch up

An independent test of shore left less free space than the store took. The twin exited at every start.

**Cause.** A snapshot was staged beside the old store, and nothing compared its size with the free space.

**Fix.** A discarded log's store is deleted when the first chunk arrives. A replica that still has a log and lacks the
space discards it once both other voters are ready. A copy that does not fit is refused, with the reason in `status`.
`damaged-N` is never deleted automatically, because the peers may be damaged too.

**Options and limits.** Always deleting first would give up a valid older copy where there is room for both.

**Test.** `TestReplicaWithoutSpaceForTwoStoresDeletesItsOwnFirst`.

**Cost.** Such a copy counts as the site's one lost disk. The leader retries a refused transfer, with a new snapshot,
every 500 ms.
