# The rule on witnesses first waited too long, and then lost readings again

**Found by:** an independent, model-made test of [that fix](replica-old-disk-trusts-former-voters.md). The reproductions are
`replica-crash-waits-for-uninstalled-replacement`, `replica-crash-during-copy-waits-for-unrelated-twin`, `replica-old-disk-excuses-retired-twin` and
`replica-old-disk-takes-moved-voter-for-wiped`.

**Symptom:** In the first two, a restart waited for a twin that had never held the site. With the fix for those, the other two lost about 120 and 175
saved rows.

**Cause:** That fix excused a removed or empty voter while another was placed. The placed one can have been down during a move.

**Fix:** Only proof excuses a voter: its node's new ID is a learner beside it. The exclusion of a removed voter outlasts restarts, although the new
process has no connection to that node. [The decision](../../decisions/restart-witnesses.md) has the wait that remains.

**Tests:** `moved_rollback_test.go` has each of the four.

**Cost:** If two twins crash together and the third is replaced, the site waits until the replacement runs.
