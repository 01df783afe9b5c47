# A restart of the publisher lost the late change behind a dispute

**Found by:** a review of [the search for that change](device-sparkplug-misses-late-change.md).

**Symptom:** A change that reached shore after the restart never reached the host.

**Cause:** The search was only in memory.

**Fix:** The state file has each search's range and expiry.

**Test:** `TestSearchForALateChangeContinuesAfterARestart`.

**Cost:** The host gets those disputed samples once more after a restart. Release 0.5.0 ignores the field.
