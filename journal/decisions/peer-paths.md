# Paths between twins

## Problem

Every timer assumed a LAN, and every site judged its peers by its own heartbeats. On real processes, behind a packet
router, with 30 simulated devices:

| Fault | Before | After |
| --- | --- | --- |
| The leader is 500 ms from its peers | Reads failed on all twins for 24 of 25 s | One election; no Go read failed |
| The leader's traffic is limited to 200 or 500 kbps | Stale for up to 11 s | Lag of at most 1.0 s; no Go read failed |
| 20% loss between all twins | Stale for 1.5 to 4.5 s; HTTP failed for 10 to 17 s; 6 to 9 elections | No failure or election; read p99 96 ms |
| A one-way or partial partition | HTTP to that twin failed for 17 to 25 s | No failure; p99 424 ms |
| A twin over 50 ms away restarts | It never rejoined | It rejoins (simulated at up to 400 ms) |

Plain HTTP to a twin whose paths to all peers are saturated still fails, since it can reach no quorum and forward nowhere.

## One measurement

Each envelope carries the sender's running time and echoes the receiver's. The stamps queue behind the sites' entries, so
one number per pair shows distance, congestion, loss and a one-way cut: how old the newest envelope is that the peer
has confirmed. Timers add its minimum, and the rule on progress uses its present value.

| Option for a slow leader | Verdict |
| --- | --- |
| It hands over, as for a slow disk | Not built. Its `TimeoutNow` waits in the congested queue, and it may not hear that its peers are fine. |
| Followers time out on delay alone | Not built. With all paths slow they would elect without end. |
| Followers ignore it if their own path to each other takes at most half as long (chosen) | It is the rule for disks with another measure, and dropping messages is always safe. |

I first compared present delays on both sides. With 20% loss at 60 ms, delays swing between 100 and 450 ms, so every voter
was now and then outperformed by luck, and 137 of 500 simulated reads were refused. Judging alternatives by their peak of
the last half to whole second left 6. Those ended when reads stopped using the rule: a barrier is now refused only once it
would time out.

The first rule also missed a follower whose own path to the leader was congested by the commands that it forwarded. The
leader had a quorum, and the follower stayed ready, so nothing moved the gateway. It now compares its delay to the leader.

## Heartbeats

A site's heartbeats did three jobs. The node's envelopes and reports now show that a leader lives. A round of heartbeats
remains to repair a loss, and is sent only once the peer has confirmed a later envelope, so an overloaded peer gets fewer.
Raft counts rounds toward its quorum check, which makes a leader without a quorum step down as before.

Simulated time from the fault to the next applied command, on a LAN:

| Variant | Kill: median, maximum | Pause: median, maximum | Seeds |
| --- | --- | --- | --- |
| Heartbeats per site | 29, 57 ms | 175, 191 ms | 300 |
| Liveness per pair | | 184, 648 ms | 40 |
| A tie-break between pre-candidates | 29, 60 ms | 185, 225 ms | 300 |
| Silence counted in ticks, as before | | 176, 212 ms | 300 |
| A pre-vote ends a lease that has under 30 ms left (chosen) | 29, 39 ms | 177, 191 ms | 40 |

A heartbeat had reached both followers at once. Keepalives do not, which cancelled the 20 ms between their campaigns and
split the vote. The tie-break also replaces a stagger that grew with the round trip. It first applied without a limit, and
a site hung when the winner of the tie could not win the election, because it had missed the end of a joint
configuration. It now applies once per term.

The longest simulated pause of commits at 4 Mbps, 20 seeds each:

| Round trip | Leader killed | Leader cut off | 20% loss |
| --- | --- | --- | --- |
| 2 ms | | | 180 ms |
| 20 ms | 80 ms | 240 ms | |
| 60 ms | 200 ms | 380 ms | 560 ms |
| 150 ms | 460 ms | 680 ms | |

## Loss

TCP waits at least 200 ms after a loss that no later segment reveals, doubles that, and takes loss for congestion.

| Option | Verdict |
| --- | --- |
| Heartbeats as datagrams | Not built. It ends the elections, but entries and reads still wait for TCP. |
| All envelopes as datagrams, repaired by Raft | Not built. A 5 kB entry is lost 67% of the time, and a catch-up message always. |
| QUIC | Not built. Its congestion control reacts to loss as TCP's does. |
| KCP under TLS | Not built. Without congestion control it floods a narrow path, and its clock is not an argument. |
| TCP, with DTLS datagrams that repeat what a later probe has overtaken (chosen) | Without loss it adds only probes. Where UDP is blocked, TCP works as before. The simulation runs it. |

The repair has no timer of its own: only an answered probe declares a loss, and arrivals earn the credit to repeat.
At 60 ms it first collapsed for 1.8 s. The cause was above it: a follower repeated all of its pending commands every
320 ms, on a path that was only late. That timeout now counts only time through which the leader has confirmed everything.

For some time the sessions had no certificate, after a change elsewhere, and TCP worked alone. That showed the repair's
worth at 600 simulated turbines: `bench --workload gray-peers` was blind for 46 s, long after its 15 s of loss. I blamed
the thousands of small envelopes that reads cause, each of which takes a datagram, and wrote code to pack them. The
log's warning named the failed handshake. The packing was dropped without a measurement.

## Cluster time

A node enters an era only by a reading that is as fast as its path allows. That was 50 ms, and is now also any round trip
that five readings over 250 ms confirm. A node that hears an era never begins another.

A received time is behind by its delay, so across zones one replica's time can trail another's by 75 ms, and so would its
ages. Adding half the round trip was rejected, because errors around a triangle would ratchet the maximum forward.
Ages instead count to an upper bound of the peers' times, which the echo already gives.
