# An upgrade deadlocked twins that held several sites

**Found by:** an independent, model-made test of storage. The reproduction is `storage-upgrade-deadlocks-twins`.

**Symptom:** After the upgrade from 23608a3, 20 sites on 4 cores applied nothing, at every start.

**Cause:** An apply job holds a slot of the scheduler. Where the apply version changes it takes a fingerprint, and `Snapshot` waited for a
second slot.

**Fix:** Each job takes one slot, and `Snapshot` runs within it. The deadlock had stored nothing, so a stuck twin starts.

**Tests:** `TestSnapshotWaitsForNoSecondSlot` and `TestFingerprintsAndSnapshotsTakeOneTurn`. `TestUpgradeFromRelease` upgrades and restores every
release on one core.

**Cost:** None.
