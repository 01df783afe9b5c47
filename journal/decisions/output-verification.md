# Verifying each entry with a peer

## Problem

The replicas compared a hash of two counters every 125 ms. Different values, alarms and ledgers were never noticed, and a
replica that both peers contradicted answered from its own state for another 64 to 263 ms. The earlier argument that this
window cannot be closed assumed that `Apply` would have to wait for the network.

## Where to wait

| Option | Assessment |
| --- | --- |
| `Apply` holds its lock until a peer matches | One entry per round trip, and a cut-off replica could not even report its status. Not built. |
| The twin publishes its view later | It needs a copy of each entry's changes, and misses the reads of history, leases and results, which do not use the view. Not built. |
| Readers see each entry at once, and their results wait at the node's exits | Chosen. There are four exits: unary calls, streams, Alertmanager and the link's acknowledgements. A new kind of read is covered without knowing of it. |

A read takes a generation before it starts. Without that, a slow read of a wrong state would pass once the replica had
copied the site and been verified.

## What to hash

The hash is taken at generic points: the encoded batch and output, each write to the store, and the snapshot record of
each device that the entry names. A new ledger is covered by being in the snapshot. State that no entry touches is covered in turn, one
device per entry. [A later change](frame-digests.md) narrowed both. Three things legitimately differ between replicas, and are left out:

- what expires by a node's own retention, which differs during a rolling restart;
- the decoders, which each replica verifies by checksums and rebuilds from its store;
- the decoder checkpoints in history, which a corrupt decoder can have written and which reads step back over.

A false difference costs a copy of the site, or with three different results the site's service. So the simulation
fails if a replica is outvoted without an injected fault.

## Cases

| Case | Behaviour |
| --- | --- |
| One twin is down | The other two verify each other. A peer that has the log but lags in applying it now delays answers too. |
| A restart | The digest is a chain that snapshots store, so a replay reproduces it and one match verifies all earlier entries. |
| Two differ, and the third is down | Both keep the log, and release nothing. Neither state is snapshotted, because a copy on an empty third twin would outvote the right replica. The third decides by replaying the log, or a restart repeats the disputed entries. |
| Three differ | The site is unavailable until `recover`. |
| A snapshot that no peer can judge | It is adopted after 1 s. Otherwise a leader whose only running peer needs a copy would never regain a quorum. |
| After an upgrade no running peer has the agreed state | The leader verifies itself. Its peers will be copies of it, so waiting for the first copy would prove nothing. |

`TestDigestShowsEachKindOfDifference` plants each kind. `TestReplicaWithAWrongStateAcknowledgesNothingAndCopiesTheSite` runs a
whole site, and fails if acknowledgements skip the wait.

Not covered: memory that changes after it was hashed, until the device's next turn; files on disk, which have checksums; and a
key that a wrong entry wrote, if the replica restarts and replays before it is outvoted.

## Cost

`twinsync bench --workload storm --devices 600 --devices-per-process 30 --duration 20s`, simulated data, 32 cores, three
alternating runs each. The twins share one machine, so their round trip is near zero.

| | Before | After |
| --- | --- | --- |
| `high` lag, median | 383, 385, 386 ms | 386, 387, 387 ms |
| `high` lag, 99th percentile | 444, 447, 452 ms | 446, 446, 447 ms |
| `BenchmarkApply`, one row per frame | 492, 518, 562 ns per reading | 653, 788, 906 |
| `BenchmarkApply`, five rows per frame | 260, 345, 379 ns per reading | 313, 337, 357 |

Between zones, the leader's answers wait about one more round trip, and a follower's almost none, because the leader's
digest arrives with the commit. That is by reasoning, and was not measured. The cost per frame is the encoding of the
device's whole record; hashing only changed lanes would cut it.

## What failed

- Sending digests after every apply tripled the messages of 30 idle sites (14,274 against 4,300 for 3 sites). They now
  wait for the node's other running applies, or for the next tick.
- The extra messages changed every simulation seed's timing. That exposed an alarm seed which had passed by its timing
  alone, and a test that changed its expected time while a read was in flight.
