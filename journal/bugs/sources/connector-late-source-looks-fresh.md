# An OPC UA source that stayed late looked fresh

A review of the documents' caveats found it. With a simulated turbine that stayed 2 s late, 274 samples through node-opcua
and 289 through asyncua differed from the server's log within 15 s.

**Cause.** A tag that was more than 700 ms late for 5 s was taken to have a slow clock, and its changes got the time of
their arrival. A slow clock and a constant delay look the same.

**Fix.** That rule is gone. A timestamp up to 5 s old is kept, its delay counts toward the age, and the device warns. The
same runs have no wrong sample. A timestamp that is more than 5 s old is still replaced, also if it is a true backlog.

**Tests.** `TestSourceThatStaysLateKeepsItsTimestamps`, and the delivery `changes_always_late` on real servers.

**Cost.** If a controller's clock is about 2 to 5 s behind its server's, its `high` streams are stale until it is set.
