# A restart during the automatic repair stopped the site

**Found by:** an independent, model-made test of replication. The reproduction is `replica-restart-during-repair-stops-site`.

**Symptom:** With one twin dead and its replica being copied, a restart of another waited for the dead one without end.

**Cause:** The promises of an exclusion ended once the dead voter was no longer placed, because a promiser ignored the learner too.

**Fix:** A promise lasts until the swap has ended, and a leader under it takes the responses of learners. See
[the decision](../../decisions/restart-witnesses.md).

**Tests:** `exclusion_repair_test.go` and `membership.pml`.

**Cost:** The two voters take the frequent snapshots of an exclusion for as long as the copy lasts.
