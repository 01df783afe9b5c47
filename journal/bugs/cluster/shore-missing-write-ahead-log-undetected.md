# A missing write-ahead log lost history silently

An independent test of shore deleted one `db/*.log` of a stopped twin. The twin became ready, lacked up to 11,000 of
32,000 saved readings, and passed the loss to peers that copied it.

**Cause.** Pebble replays whichever logs exist. Only the MANIFEST had a record of what was synced.

**Fix.** `db/synced-logs` holds the length and checksum of the synced part of each log. A start compares each log that
the MANIFEST still needs with it, and sets the database aside on a mismatch. A missing Raft entry now also marks the
database as damaged.

**Options and limits.** Contiguous sequence numbers cannot show a lost end. Parsing records up to the synced length
would raise false alarms, because a sync can end inside a record. History that fails to decode does not mark the
database: a bug in the decoder would then let one read set all three replicas aside. Logs that an earlier release wrote
have no record, so the first start after the upgrade cannot check them.

**Test.** `TestDamageToAnUnflushedLogIsReported`.

**Cost.** One unsynced write of a few bytes after each sync of the log, not measured. One new file in `db/`.
