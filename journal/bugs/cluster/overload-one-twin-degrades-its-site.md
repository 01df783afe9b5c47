# One busy twin degraded lanes, revoked leases and stopped backfill

**Found by:** an independent, model-made test of [shore's overload control](../../decisions/shore-overload.md)
(`overload-one-starved-twin-degrades-lanes`, `overload-one-paused-twin-revokes-leases`, `overload-one-busy-twin-stops-backfill`). All were regressions of that control.

**Symptom:** One starved twin caused up to 3,230 announcements in 70 s. A follower's pause of 5 s revoked all leases. A twin with 1.3 times too little CPU stopped backfill for as long as it stayed ready.

**Cause:** One ready replica could demand every stage before decimation, and leases ended with the longer frames. A lost probe of a healthy
replica left the site to the highest level.

**Fix:** The second lowest level applies in every case, and a path counts until it has been silent for seconds. One replica only slows backfill, to a 64th at most. Leases end with the first decimation.

**Cost:** A twin that is busier than its peers gets no longer frames. Its readers move to another if it falls behind.

**Test:** `TestOneLoadedReplicaDegradesLanesOnlyWhileTheSiteNeedsIt`, `TestBackfillFollowsShoreLoadWithoutAFloor`.
