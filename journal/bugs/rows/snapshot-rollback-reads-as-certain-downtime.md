# Rows that a snapshot's rollback under a running host destroyed read as `no_data`

**Found by:** the author of [the proof of a clean stop](../../decisions/closed-spool.md), as its limit. All data is simulated.

**Symptom:** A device is stopped, its file system gets a snapshot, it runs in an outage, and the snapshot returns. The next start stated a clean stop, so the destroyed rows were in a certain gap.

**Cause:** The proof had only the boot ID and a file's identity, and such a rollback keeps both.

**Fix:** The proof also needs a symbolic link in `/dev/shm`, which each start deletes.

| Option | Why not |
| --- | --- |
| `/run`, or `/tmp` | The shipped unit cannot write the first, and has a new second one at each start. |
| The mount's ID | systemd mounts the directory anew at each start, and ZFS rolls back without a new mount. |
| A witness that only refutes, so that its absence proves a clean stop | It keeps the false answer in a container. |

**Tests:** `TestParentIsInterruptedAfterARollbackUnderARunningHost` and `TestParentIsInterruptedIfTheWitnessCannotBeWritten`. They simulate the snapshot; no real file system was rolled back.

**Cost:** Without a lasting `/dev/shm`, as in a new container, a clean restart is uncertain like a reboot. A stopped device leaves one link there.
