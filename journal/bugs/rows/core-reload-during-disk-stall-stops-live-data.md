# A reload on a slow disk stopped live data

**Found by:** an independent test of the core.

**Symptom:** With each `fsync` delayed by 4 s, live data flowed until SIGHUP. The values were then stale for over 10 s.

**Cause:** The reload stopped the source, and `Close` then waited for the running sync and for its own.

**Fix:** The reload waits for the running sync while the source still writes. `Close` then marks the spool as closed, but
not as synced, and the next device syncs those files in the background, as after a crash.

**Rejected:** Opening the next device while the old sync runs. That job would overwrite the newer end mark, and delete files
that the new spool has listed.

**Tests:** `TestLiveDataContinuesWhileAReloadWaitsForASync`, `TestNextRunSyncsTheRowsOfACloseWithoutSync` and
`TestPowerLossAfterACloseWithoutSyncIsNoCleanStopWithoutLoss`.

**Limit:** An automatic change of type happens once per channel, and still waits for the running sync and for the file that stores the type.
