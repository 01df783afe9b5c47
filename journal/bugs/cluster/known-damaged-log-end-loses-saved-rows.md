# A corrupt end of two write-ahead logs lost saved rows

An independent test of the known caveats changed one byte near the end of two twins' newest logs. All twins became
ready, and 100 saved rows read `no_data`.

**Cause.** Pebble takes an invalid record in the newest log for a write that a crash cut off.

**Fix.** [The record of synced logs](shore-missing-write-ahead-log-undetected.md) covers the newest log too. Both
twins report the damage, the site stays unavailable, and after `recover` the devices send the rows again.

**Options and limits.** A marker written at a clean stop would miss damage after a kill. Syncing the record each time
would double the fsyncs of a commit, so after a power loss it is a lower bound: damage to what was synced after its last
writeback still looks like a torn write. On one disk, the recovery of a rolled-back replica covers that.

**Test.** `TestDamageToAnUnflushedLogIsReported`, and with `recover` and the refill
`TestTwoDamagedLogEndsAreReportedAndRefilled`.

**Cost.** That of the record. A site with two damaged logs now needs `recover`.
