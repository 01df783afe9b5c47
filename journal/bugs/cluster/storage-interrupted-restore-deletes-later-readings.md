# After an interrupted `restore`, sealing deleted new readings

**Found by:** an independent, model-made test of storage. The reproduction is `storage-interrupted-restore-deletes-later-readings`.

**Symptom:** `restore` was killed at its last write. The twins created the site anew, and later deleted 60 of 80 saved readings.

**Cause:** The store was installed before its log was committed. The new site started on that store, whose manifest listed the partitions
of its new frames as sealed.

**Fix:** Before it installs anything, `restore` commits a log without data that says that the site exists. The site then waits for another
`restore`. A store without a log, as 0.5.0 can have left it, has the same effect. Clearing that store instead would have served an empty
site as ready.

**Tests:** `TestSiteIsNotCreatedOverAStoreWithoutALog` and `TestSiteThatNoTwinHasRestoredIsNotCreated`.

**Cost:** One more fsync in `restore`.
