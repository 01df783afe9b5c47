# An OPC UA tag that alternated between Bad and Good had no good sample

**Found by:** a suspicion about [an earlier fix](source-opcua-backlog-after-bad-status-is-fresh.md), which caused it.

**Symptom:** node-opcua reported three tags as Bad and Good in turn, for 1 s each, with an unchanged timestamp. History had
no number for 20 s, not even of the tag that had a new one each time. 27bcaae saved them.

**Cause:** Such a value waits, because it can be the start of a backlog. The next notification discarded it.

**Fix:** A notification that continues no backlog first makes a sample of the waiting value. That is a held sample, and a
later backlog withdraws those from before every failure, not only the last. A repeated number that lasted at most 0.7 s
is still left out: it is no new reading, and can be a server's cache before its first poll.

**Test:** `TestTagThatAlternatesBadAndGoodHasASampleForEachGoodPeriod`. The run now has samples in each good period.

**Cost:** None measured. The live value stays bad while the tag alternates.
