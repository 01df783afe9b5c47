# The gap to real processes, the cliff, and oscillation

All turbines are simulated. `storm` has 600 turbines, seeds 21 and 22 and one kill of the leader; its model is from seed 121.
Draws are seeds 201 to 264 of `drawn`. Checksums, repair and the codec changed during this work, so rates compare only within a
table. [overload-allocator.md](overload-allocator.md) describes the allocator that this starts from.

## Why real processes needed more link

They needed 7 to 23% more than virtual time. I ran both on one seed and compared the gateways' debug logs second by second. I had
expected LAN latency, timers or the age of reports. None of them showed: demand, waits and backlog agreed within a few percent
until one of three things happened.

| Cause | Seen as | Change |
| --- | --- | --- |
| `bench` writes its first rows 0.5 s after the last registration, and the simulation waited 1 to 2 s | At 140 kbps, 40 kB of bindings were still queued, and the others were 13.7 s late against 11 | `simulate` and the search start as `bench` does |
| Copies of `high` during that start | Up to 44% of the link for 4 s, while the bindings did not move | A queue ends the copies, and keyframes count against their reserve |
| The handshakes with a restarted replica queued on the link, and looked like a fade | The estimate fell by 3 to 9% for 5 s at the peak | They are charged to the pacer ([link-capacity.md](link-capacity.md)). The simulation still omits their bytes |

The survival rate was therefore set by the start, not by the storm. Two more faults made the start worse. Equal deadlines were meant to
alternate, but the rule compared queue lengths that were always equal, so `low` bore the whole delay: 98.1% fresh against 99.1% for
`normal` at 124 kbps, and 98.7 against 99.0 afterwards. And a new lane's estimate was 1.4 to 2 times too low, so at 234 to 250 kbps nothing was
widened until lanes were 11 s old. Those rates failed survival (98.4 to 98.6% fresh) although 130 met it. A new lane now assumes the
highest gain, and they are fresh throughout.

| Cold survival | Virtual time | Real processes |
| --- | --- | --- |
| Before | 140 passes | 140 fails, and 158 was needed |
| After, with shared checksums | 116 passes; 118 failed in a later build | 120 passes |

What is left is `high`'s 600 first frames, which take 2 s of such a link.

## The cliff

A dip of 3% at the minimum rate decimated every other lane and widened 572 of the 600 `high` lanes within a second. There were two causes.

- With a full buffer every lane is due within one short frame. A decimated frame is no smaller than a short one (trained `low`: 20 bytes
  against 8), so no step lowered the load of the first bucket, and the allocator went on to the next stage. Deadlines are now tested from
  half of the lag limit on, where a step has an effect.
- Every stage was sized to empty the buffer within a quarter of the lag limit. Only widening gains from that.

Trained at 205 and 212 kbps, the service went from `survival` to `high_nominal`.

| When to start | Result |
| --- | --- |
| Next and following frames, with `high` at its present rate | The others are never late, but cold 355 kbps decimated `low` without need on one seed of two |
| The same, with `high` at its cheapest rate after half of the limit | Keeps 355. Under a surge it decimated `normal` 5 s late |
| Next frames only, with `high` at its present rate | Keeps both, but widened `high` at 242 kbps without need |
| **Next frames only; `high`'s cheapest rate only for its own steps** | `high` stays nominal at 242 on both seeds |
| Also when the following frames exceed the link by 20% (dropped) | No gain on 16 draws: `low` 99.67% fresh against 99.86 |

My first version counted at most three frames of a lane, however late it was. On a link that carried less than its estimate, lanes were
then 27 s late with nothing decimated (draw 242). A lane's lateness now counts as bytes. Sizing by the deadlines alone still left two draws 13 s late,
so a late lane brings back the draining of the backlog.

Not solved: just below the trained minimum rate, the change from short to decimated frames makes lanes up to 2 s late for 4 s, which uses 0.9
of the 1% that may be stale. Sparing the lanes that save less than half gained 0.1 of it. Starting earlier would raise the minimum rate.

## Oscillation

Narrowed lanes cost up to four times their estimate. I saw that only after devices had reported each frame's estimated and real size. In calm
weather a frame at `max_bound` is nearly empty, which drives its level's gain to the minimum. Each such frame also moved the nominal
gain, by only a sixteenth, but it did so every two seconds. Restoration then spent all free capacity on those estimates at once.

| 64 draws, changes in order | Oscillations | `normal` fresh | `normal` nominal |
| --- | --- | --- | --- |
| Before | 5,816 | 99.41 | 75.8 |
| The new deadlines, and free capacity spent with a time constant of 2.3 s | 3,162 | 99.86 | 75.3 |
| With 4.6 s | 1,742 | 99.37 (draw 242) | 74.7 |
| Alternating ties, and decimation at `high`'s present rate | 1,504 | 99.84 | 74.1 |
| Nearly empty frames leave the narrower gains alone | 1,411 | 99.91 | 74.2 |
| The final rules, with the link's new repair and shared checksums | 2,482 | 99.92 | 74.4 |

So the slow restoration is most of the gain, and the estimate little. Single draws differ by hundreds between any two builds, because the losses fall on
other packets. The largest counts that remain come from capacity estimates that rise and fall again. Draining the backlog half as fast changed nothing
(856 against 738 on 48 draws).

Slow restoration costs about a point of nominal time. It also delayed the end of a fade by 1 to 3 s, so it is skipped where nominal bounds need under
half of the link.

## The result, with the new blocks and codec

Virtual time, seed 23. Steps were 3%, and 8% below 155 kbps trained and 195 cold. None of the 44 rates failed a criterion that a lower one met.

| Lowest rate that passed, kbps | Trained | Cold |
| --- | --- | --- |
| Survival | 89, the lowest tried | 113; 105 failed |
| `high` nominal | 183 | 231 |
| Minimum | 194 | 330 |
| `long-storm` minimum, seed 21; no lower rate was run to its end | 200 | 335 |
| Its payload with `high` nominal and the others at `max_bound`, busiest 10 s; 100 turbines times six | 210 | 366 |

On the 48 draws that both builds have, the oscillations fell from 4,786 to 1,526. The first widened frame of `surge` is on the link after 200 and 220 ms
in virtual time, and after 208 ms on real processes.

Real processes failed at 198 kbps trained, on three seeds and 8 cores: `high` was fresh for 98.6 to 99.4% of the time. In the log that I read its waits
at the gateway were normal. The devices took 3.0 to 3.3 cores on average, twice as much as before the codec's changes, so their encoders probably
saturate the machine at the onset. That was not confirmed on a larger machine.

One device in a process of its own takes 0.9% of a core cold and 1.1% trained, as the mean of a storm with its simulated turbine, on a fast link and
on a full one (`bench --workload storm --devices 20 --devices-per-process 1`).

## Tried and dropped

**A site-wide correction.** Scaling the reports by the ratio of real to estimated frames over the last second, weighted by each lane's age. Devices
correct themselves after each frame, so the error was counted twice. On 16 draws the oscillations rose from 285 to 877, and cold 260 kbps lost
`high_nominal`. It was never committed.

**Packet headers in the tiers.** On 10 to 14 kbps it made two devices fresh, but ten devices on 64 kbps got 1.1 s of lag. Those links fail because the
two gateways together send 4% more than the rate.

## Mutations

Of 237 single-operator mutations of the allocator, 8 survived the text scenarios, and a scenario was added for each. Of 259 in the final
code one more survived, and got its scenario too.
