# Repair: retransmission, copies or parity

## The problem

The lag of `high` at 4 Mbps should be 550 ms at p99 and 1.2 s through a replica's death. The budget:

| Term | ms |
| --- | --- |
| Wait for the next sample | 0 to 100 |
| Gateway tick | 0 to 10 |
| Link | 300 |
| Commit, decode, subscription | about 20 |
| One retransmission | about 650 |
| Noticing a dead replica, and sending again | about 900 |

A loss stalls its lanes for six rows, so at 1% loss retransmission alone puts far more than 1% of the time above 550 ms.

## Measurement

`BenchmarkRepair` in `internal/gateway`: 600 model devices, a frame per row, 200 s of virtual time, lag sampled in steps of
100 ms. Cells are p99 / p99.9 in ms. Parity is the XOR of a group of `high` blocks; 3x5 interleaves five groups of three.

| Policy | Link at 1%, kbps | 1% independent | 1% in bursts of 4 | 5% in bursts of 4 |
| --- | --- | --- | --- | --- |
| Retransmission alone | 798 | 1,000 / 1,000 | 1,000 / 1,100 | 1,100 / 1,700 |
| Parity, groups of 4 | 883 | 400 / 800 | 1,000 / 1,100 | 1,100 / 1,500 |
| Parity, 3x5 | 911 | 400 / 900 | 800 / 1,100 | 1,100 / 1,200 |
| Parity, groups of 2 | 965 | 400 / 800 | 900 / 1,100 | 1,100 / 1,200 |
| One copy, after 50 ms | 1,101 | 400 / 400 | 400 / 1,000 | 1,000 / 1,100 |
| Two copies, after 50 and 120 ms | 1,408 | 400 / 400 | 400 / 400 | 400 / 900 |

Parity is three and a half times cheaper than a copy and nearly as good under independent loss. It does little against bursts, and nothing
against a replica's death, because the replica that holds the group must decode it. Redundancy is only sent when the link has
room, so its price matters little, and we kept copies. Parity was added in 4b1dca6 and removed in b53027a. Reed-Solomon was not
tried: it would help with bursts, but not with the second problem.

At the minimum link rate no redundancy pays. With 800 ms frames, groups of 4 cost 37 kbps, and the longer interval that they
would allow saves 9.

## What failed

- **Both copies to one other follower.** When that follower was dead, a single loss cost 1.4 s, because the retransmission
  waited for the copies to time out. Each copy now goes to a different replica.
- **Moving to the replica with the best last report.** In an election the live followers report "not ready", and the dead
  leader's last word was "ready". The gateway moved its traffic to the dead leader: 1.4 to 2.0 s of lag, where staying put gives
  0.7 s. A replica now replaces an unready one only on a report that is 200 ms newer than the other's last "ready".
- **Acknowledging copies every 100 ms.** Two live gateways used 49 kbps of downlink. Copies of applied blocks are now acknowledged every
  200 ms, and one gateway with its standby uses 21 kbps in the storm, where it used 28 to 30.

With these fixes, 20 kills at the storm's peak in the whole-system simulation (10 leaders, 10 followers, seeds 2 and 3) gave a
maximum `high` lag of 538 ms.

## A second loss

In `fade` and `overload`, `high` passed 2 s, also long after any change of the link. A log of every transmission of the late blocks showed
three causes:

- Acknowledgements are lost in bursts too, so a loss was noticed up to half a second late.
- A retransmission was lost again, and a second round does not fit the limit.
- Its copy was never sent. Copies ranked below `high`, and on a slow link `high` is due whenever the pacer has tokens.

The model site of `internal/gateway`, with frame sizes from the real codec, runs a workload in 2 s instead of 90. Cells count the seeds
in which any `high` stream reached 2 s. Each row removes one change from an intermediate build that had them all.

| | `fade`, of 48 | `overload`, of 32 |
| --- | --- | --- |
| All changes | 8 | 1 |
| Without the timer of a round trip and 160 ms | 18 | 31 |
| Without more copies of a retransmission | 14 | 8 |
| With copies below `high` again | 11 | 3 |
| Without spare copies from idle capacity | 19 | 1 |

Seeds differ a lot: that build failed 5 of 24 other `overload` seeds. On 48 further seeds, ffe6545 against the release went from 28 to
13 in `fade`, from 48 to 6 in `overload` and from 9 to 0 in `loss`. On a known link of 430 to 1,100 kbps with the leader killed, 26 of 64 became 3.

What failed:

- **Presuming that everything in flight is lost when the queue overflows** (759d5ac, removed in d74354c). It lowered the median
  maximum in `overload` from 1.9 to 1.7 s. But small copies slip into a full queue, so most blocks had arrived, and resending them
  delayed newer rows: 17 of 48 in `fade` against 10, and 10 of 24 in `overload` against 5.
- **Copies always before `high`.** After an overflow, three copies of every repair starved it. Each copy now yields at its own wait.
- **A 300 ms interval under heavy loss** (12 of 64 against 14) and **a spare copy after 180 ms** (15): within the noise.

## The interval that leaves time for a repair

The 800 ms interval was right for one link only: at 260 kbps, or with a longer delay, every repair ended after 2 s. It now follows the
measured round trip and packet time. My first version took the round trip from the 10 s minimum that the queue estimate uses. In a storm all
packets are full, so that minimum rose by a packet's sending time and the interval fell to 700 ms at the peak. The search for the
minimum link rate gave 401 kbps instead of 383. The model had not shown it, because I had compared rates too far from the cliff.

## One rule for copies

Copies had three mechanisms and nine constants: a count from the allocator, more for retransmissions above 2.5% loss, and spare ones.
The rule that replaced them asks how many transmissions the measured loss needs for a miss in under 3 of 10,000 blocks, and divides them
among the rounds of repair that fit the deadline. The allocator's count only says how many copies of a first transmission precede new data.
[link-capacity.md](link-capacity.md#a-state-machine) has the comparison on drawn links.

| Variant | Result |
| --- | --- |
| No copies once the deadline has passed | A step to 3-20% loss left `high` stale for 0.25% of the time against 0.12%, and fades gained 0.05%. Dropped. |
| The repair time of one retransmission, also under burst loss | The allocator chose 730 ms frames at 5% loss in bursts of 4, and `high` was stale for 1.33% (24 seeds, 400 kbps). With the burst and the further copies in it: 595 ms and 1.04%. The earlier code had 500 ms and 1.17%. |
| 3.5 standard deviations of jitter on each of three trips | Shortened the interval on a link without jitter. The mean is enough. |

Parity was reconsidered by calculation for slow links. At 10 packets a second a group of 3 adds 300 ms and a third to `high`, and would
save 30% of it by a longer interval: no gain.

## Parity or a longer interval at the lowest rates

Time for one repair limits `high`'s interval to 0.7 or 0.8 s. Parity could replace the repair, and allow about 1.15 s: the limit
less 0.45 s of transit and 0.4 s for a group of six or seven blocks. So I measured what a longer interval saves, by forcing it in a
trained `storm` (150 turbines, seed 301; the allocator's demand in the 12 s before 70 s, in kbps for 600 turbines):

| Rows per frame | 7 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- |
| `high` nominal | 134.2 | 132.9 | | 130.1 |
| `high` at `max_bound`, decimated where that saves bytes | 62.3 | 54.7 | 47.9 | 44.6 |

At 1% loss a group may hold at most seven blocks, or two losses in it exceed the 0.1%. Parity has the size of the largest, so it adds
about a fifth. At the minimum rate that is 25 kbps for a gain of 3. At the survival rate it is 9 kbps for a gain of 9, because the
residuals of a decimated frame grow with its interval. It was not built. It could pay where no repair fits and a copy does not
either, as on `backup-link`, where each loss leaves a few percent of `high` stale for a second.

A faster loss signal has little left: a gap is acknowledged at once, by the next packet. But the estimate of the repair time
charged a whole acknowledgement interval for it, which cost the eighth row below 220 kbps. In the model site, 64 seeds, in % of the time:

| Rows per frame | `high` stale on 128 kbps | On 210 kbps |
| --- | --- | --- |
| 7, as before | 0.003 | 0.001 |
| **8** | 0.026 | 0.013 |
| 8, and a repair's packet without new data (dropped) | 0.021 | 0.012 |
| 9 | 0.125 | 0.102 |

The eighth row saves 7.6 kbps at the survival rate and 1.3 at the minimum rate. Its price is that a repair is often a few tens of
milliseconds late there, where it rarely was. Repairs without a reserved copy would save another 0.6% of the link by
calculation; they made a lag of 2.7 s at 2% loss, and were dropped.

## A repair that went to the dead leader

Survival failed at scattered rates, such as 118 kbps between 115 and 122, always with one block's lanes stale from 1.1 to 1.9 s
after the leader's kill. I first took it for a random double loss. In fact the follower that had been the primary path became the
leader, so the third replica took over as primary. That path had been idle, its last acknowledgement was old, and the detour for an
overdue primary sent the repair of an ordinary loss to the dead leader instead. A path is overdue only if a packet has been
unanswered for a round trip.
