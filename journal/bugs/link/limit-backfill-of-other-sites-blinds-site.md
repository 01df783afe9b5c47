# The backfill of other sites blinded a healthy one

**Found by:** an independent, model-made test of the limits (`limit-backfill-of-other-sites-blinds-site`).

**Symptom:** Three twins shared a core, and ten sites returned from an outage of 40 minutes. An eleventh was stale or unavailable for 44 to 50 s of 60.

**Cause:** Each gateway limited its own backfill, with floors that no delay lowered. They added up, and shore had no limit of its own.

**Fix:** [Shore's load level](../../decisions/shore-overload.md) scales the backfill of all sites, without a floor, and backfill starts at a sixteenth
of its speed. The healthy site was then stale for 0 s.

**Test:** `TestBackfillFollowsShoreLoadWithoutAFloor`, `TestLevelSettlesAtTheFirstStageThatEndsTheOverload`, and the reproduction.
