# Half-dead parts at 600 turbines

All data is simulated. Each figure is one run of `twinsync bench --workload NAME`, with 600 turbines, 20 subscribers and real
processes. The machine's 32 cores were shared with other work, so the runs had a raised scheduling priority. Each run checked 0.4 to 1.6
billion live values and all of history, and broke no promise.

## Blind time

| Workload | Fault | Target | dd8451e0, load 105 to 240 | 81972ee1, seed 7, load 95 to 470 |
| --- | --- | --- | --- | --- |
| `gray-gateway-shore` | 50% loss | 3 s | 0.8 s | 1.6 s |
| | 2 s of delay | 3 s | 2.5 s | 2.5 s |
| | 24 kbps | 3 s | 1.6 s | 1.6 s |
| | An MTU of 300 bytes | 3 s | 1.8 s | 1.6 s |
| | Flapping | 3 s | 2.4 s | 1.2 s |
| `gray-gateway-lan` | 20% loss; congestion | 3 s | 0; 1.0 s | 0; 0.6 s |
| `gray-leader` | Delay, 200 kbps, a slow disk | 2 s | 0 | 0 |
| `gray-peers` | 20% loss, one-way and partial partitions | 1 s | 0 | |
| `zone-kill` | The leader's zone, at the storm's peak | 1 s | 0, and no Go read failed | The same |
| `zone-isolate` | The same | 1 s | 0, and no Go read failed | |
| `mass-divergence` | 60 devices, at 4 Mbps | Only those lag | 0, with a lag of at most 1.9 s | |
| `lost-downlink` | 30 s | `high` stays current | 0, with a lag of at most 1.98 s | |

[The crash during maintenance](../decisions/crash-during-maintenance.md#where-the-time-goes) has its own entry. Blind time is the longest
unbroken lag of one device. Under a gateway's fault, the last device was fresh for good after up to 7.0 s. The report does not separate the
60 diverged devices from the others, and that run does not repeat [the one at 500 kbps](../decisions/mass-divergence.md#figures).

## Reads at one twin

On a LAN the point readers ask one twin at a time, with a timeout of 0.5 s. In `gray-peers` 10% of their reads failed. For 30 of its
135 s a twin there loses all that it sends to both peers, or all that it receives. It then has no quorum and no peer to forward to,
and must refuse.

To separate that from a fault of forwarding, one run kept only the faults that leave each twin a peer: 20% loss between all,
and a cut between the leader and one follower, in each direction and in both, for 42 s in total. 51 of 44,704 point reads and 3 of
2,200 HTTP requests failed, all by their timeout, and no reader went unanswered for over 0.55 s. In `gray-leader` the longest was 1.0 s.
