# Reads across zones, and without a quorum

## Problem

With zones 60 ms apart, a point read took 104 to 127 ms at the median: a round trip for its barrier, and then the wait
until the replica had applied that index and a peer had verified it. Clients also used the first URL, wherever it was.

## Design

The client presents the last position that it has seen, and a ready replica that has verified it answers alone. Three
parts were not obvious.

**The leader needs old values.** Nothing is visible until a peer has the same digest. A follower gets the leader's digest
with the commit index, but the leader waits a whole round trip after each entry. Delaying the leader's apply would only
move that wait to the followers. So the view keeps what the unverified entries have replaced, and a local read sees the
last verified entry. That costs one more copy of each changed lane, and memory only for the entries in flight.

**Ages rested on the barrier.** A virtual machine that is paused with its clock would resume and call a value of ten
seconds ago fresh, since only a peer's message corrects its time. So the position carries cluster time, which the client
advances on its own clock, and the node takes the later of the two. Only a barrier renews that time. Renewing it from
every reply would add each request's worst delay for good.

**Epochs have no order.** After a restore, a late reply of the old epoch must not replace the new position. Any change of
epoch therefore voids the position until a read that began afterwards has returned. The same rule covers replies without a
position, such as a condition's. Adding positions to every reply would save that one barrier, and was not built.

## Figures

30 simulated turbines, one read every 7 ms by each client, on the twin's own machine, for 12 s. One run each, at the same
time, on a machine at four times its capacity, which sets the tails. Median and p99 in ms:

| Zones | Read | Leader | Followers |
| --- | --- | --- | --- |
| One LAN | Barrier | 2.9, 29 | 3.5, 31 to 32 |
| One LAN | Position | 1.8, 21 | 1.8 to 1.9, 20 to 24 |
| 60 ms | Barrier | 127, 216 | 104 to 107, 134 to 142 |
| 60 ms | Position, newest view | 56, 139 | 1.5 to 1.8, 21 to 24 |
| 60 ms | Position, verified view | 1.6, 20 | 1.5 to 1.6, 21 to 22 |

A client with all three URLs found its own zone's twin from each zone, with medians of 1.1 to 1.4 ms. While the leader was
cut off and then the next one killed, none of 5,959 reads failed, the slowest took 0.5 s, no as-of time moved back, and no
age was below the true one.

The dashboard's modules, run in Node.js from the third zone, chose that zone's twin. They read a turbine's 80 values in
3.2 ms at the median and 8.9 at p99, against 100 and 111 with the barrier.

## Cost

Two clients can now see different states, by up to the second of lag at which a replica stops being ready.
`Options.Linearizable` restores the barrier.

The first version also read locally on a LAN, so that programs would behave alike everywhere; the table's second row is
that version. But a harness that compares readers then failed in 1 of 21 runs, and the sources' tests read a value as soon
as its device has saved it. Released deployments are all on a LAN, and their programs may do the same, for a gain of one
millisecond. So a node reads locally only while its round trip to a peer is 10 ms or more.

## Without a quorum

One header covers every read, and a method accepts it if its reply has the field `unverified`. So no reply can leave
unmarked, and commands, conditions and subscriptions refuse it by default. Values come from the verified view. History and
alarms have no old versions, and can include the last entries that no peer has compared. A replica that has restarted
cannot tell how old its disk is, so it refuses until it has been ready once.

With 60 simulated turbines and two twins dead, one value took 2 ms over HTTP. The CLI took 0.06 to 0.12 s for a value,
all 4,800 values, history, windows, the alarms or their journal, including its own start.
