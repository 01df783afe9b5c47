# A late OPC UA change left the held samples of an earlier run in history

**Found by:** a review of the corrections of held samples.

**Symptom:** node-opcua confirmed a value for 6 s after it had changed, and reported the change after a reload or restart
of the device. History kept 57 good samples of the old value.

**Cause:** The times of held samples were only in memory, and history matched a correction only within one run's scope.

**Fix:** For a change from before its start, the device reads its spool backward. If all numbers since the change equal
the one before it and differ from the new one, they were held, and each gets a `no_data` correction. History applies such a
correction to another scope's sample if its own has none at that time. Restamped tags are left out, and so are samples from
before a change of the server, address or conversion, whose time `source-channels.json` now holds.

Writing the corrections under the earlier scope would need no change of history. It was rejected because epochs and alarms
take a scope for one run's rows.

**Test:** `TestLateChangeWithdrawsTheHeldSamplesOfAnEarlierRun`, `TestLateChangeContradictsOnlyANumberThatWasHeldOverIt`.
With SIGHUP, SIGTERM and SIGKILL, none of the 57 remains. An unchanged tag, a punctual change and an edited address lose none.

**Cost and limit:** A start reads the newest spool file once more, and up to 16 MB for a late change. Twins rebuild the
rollups of backfilled windows once. [One case](open-sources.md) stays open.
