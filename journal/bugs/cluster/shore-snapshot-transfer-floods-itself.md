# A snapshot transfer congested itself

An independent test of shore limited the path between twins to 8 Mbps. After 600 s and 571 MiB, a store of 16 MiB was
not copied.

**Cause.** The sender repeated an unacknowledged chunk every 500 ms, on a reliable connection.

**Fix.** It sends a small query behind the chunk instead, and repeats the chunk only if the receiver returns the query.
The same case takes 19 s and 17 MiB.

**Options and limits.** A backoff would still send duplicates on a slow path, and recover slowly from a loss.

**Test.** `TestSnapshotCrossesASlowPathOnce`.

**Cost.** Two fields in the peer protocol. A chunk must still arrive within 30 s, and a timeout is now logged.
