# One unanswered unit at the start made the readings of all tags faults

**Found by:** an independent, model-made test, on simulated data (`fixes-start-beside-unanswered-unit-faults-all-tags`). No release had it.

**Symptom:** After a restart, 150 of 150 readings of another tag were faults.

**Cause:** The first Read of the units, and each repetition, had all nodes in one request.

**Fix:** After a timeout it is halved, and the slow nodes are isolated as for [later checks](fixes-one-slow-unit-makes-high-stale.md).

**Test:** `TestUnitThatTimesOutAtTheStartMakesOnlyItsOwnValuesFaults`.

**Cost:** That start takes one `timeout`, and at most another, while the server queues the values.
