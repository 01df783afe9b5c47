# An export lost its rest when the replica moved

An independent test of shore drained the twin that served an export. It exited 0 with 600,000 of 7,200,000 samples.

**Cause.** The export passed one barrier and opened a reader for each device. The store was deleted meanwhile, and read
as empty.

**Fix.** A replica's store refuses new iterators from before its deletion. Every read of history, windows and alarm
events then answers `unavailable`, and the client continues on another twin.

**Options and limits.** A barrier for each device would still race with the deletion, and each kind of read would need
its own.

**Test.** `TestStoreOfAMovedReplicaFailsReads`.

**Cost.** One atomic load for each iterator.
