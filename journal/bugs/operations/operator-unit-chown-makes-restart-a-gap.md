# Under the systemd unit, every clean restart of a device read as a crash

**Found by:** an independent, model-made test of the operator's tools, on simulated data. The proof of a clean stop had introduced it; 0.5.0 does not have it.

**Symptom.** After `systemctl restart`, a channel without an `interval` had an uncertain `no_data` gap although no scan was missed, and its completeness fell. Nothing was lost.

**Cause.** The proof hashes the change time of `close.stamp`, which no copy can keep. The unit ran `chown -R` before each start, which sets that time even if the owner stays.

**Fix.** The unit changes only files with another owner. A file's birth time would survive `chown`, but not every file system has one. Another tool that runs `chown` on the
directory still makes the stop uncertain, which is the safe answer.

**Test.** `TestStartOfTheSystemdUnitKeepsTheCloseStampsID` runs the unit's command; the reproduction is `operator-unit-chown-makes-restart-a-gap`.
