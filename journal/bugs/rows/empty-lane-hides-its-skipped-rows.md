# After a restore, the pending rows of a lane that had been empty read as a certain `no_data`

**Found by.** A black-box checker on real processes with simulated data, in two runs with restores. With a read of each device's gaps every 250 ms,
it recurred under a4617861: 191 rows of a `low` channel lay in a certain `no_data` between `pending` gaps, and arrived later.

**Cause.** The device had moved all `low` channels to another lane when it registered after the restore, so no `low` frame stated the skipped rows.
When the channels returned, they brought the other lane's state, in which most had nothing unsent. The first frame then named omissions, for a slow
channel, and no skip. To shore that means that the lane's earlier rows lack only refused samples. An outage can replace the restore.

**Fix.** If a channel joins a lane that has pending rows and has sent no row since its suspension, the lane's next samples state a skip.

**Test.** `TestLaneThatWasEmptyAtTheEndOfAnOutageStatesItsSkippedRows`. In one run each of that checker, with ten devices that empty and fill the lane,
a link of 45 kbps and restores, the build before the fix had such a gap and the fixed one had none.

**Cost.** Those samples are flagged as following an interruption. A device of 0.5.0 keeps the bug.
