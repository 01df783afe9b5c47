# One tag's slow unit made all tags stale, faults or lost

**Found by:** an independent, model-made test of [the check of each value](opcua-unconfirmed-metadata-gives-wrong-values.md), on simulated data
(`fixes-one-slow-unit-makes-high-stale`, `fixes-one-unanswered-unit-faults-all-tags`, `fixes-server-restart-drops-received-values`). No release had it.

**Symptom:** With one `low` tag's Read at 1.2 s, `high` was stale in 52 to 81% of the replies, and lost its last 2.3 s in a crash of the server. At 8 s, its readings were faults.

**Cause:** All nodes shared one check at a time, and whole rounds waited for it.

**Fix:** A slow check is halved, and only the changes of its nodes wait. Slow nodes also have a periodic read of their own.

**Test:** `TestUnitThatTimesOutMakesOnlyItsOwnValuesFaults`, `TestUncheckedChangeDelaysOnlyItsOwnItemAndTheCommitWhenTheConnectionEnds`.

**Cost:** Up to 14 outstanding checks, and those that they have replaced. A slow node's changes count as late, with that warning.
