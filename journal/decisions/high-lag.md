# `high`'s lag on a fast link

All data is simulated: 600 turbines that sample at the same instants, 4 Mbps, 300 ms and 1% loss.

    twinsync bench --workload storm --kills 1 --seed S --subscribers 2 --point-reads-per-s 200

## The problem

`high`'s p99 was 481 to 529 ms, against 440 to 462 for 23608a3. Delay and sampling alone give 400. Lag rises by 100 ms between rows, so the p99 is 100 ms plus the
delay beyond which frames spend 1 ms on average. A lost packet, whose copy is 50 ms later, uses about 0.4 ms of that, and a stall of 0.8 s in a run of 120 s another 0.6.

## Where the time goes

A temporary patch logged each block of `high` at each stage, on real processes with five cores of a 2.1 GHz Xeon. Cells are means in ms over the frames in the 45th to 55th percentile,
or in the highest. *Before* is d63a2c44, for 70 s. *After* has the cheaper `Apply` and all options below, for 120 s.

| | Total | Device | Gateway | Link | Leader's tick | Commit | `Apply` | Peer's digest | Subscription |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before: typical | 336.3 | 6.5 | 6.3 | 303.9 | 5.8 | 0.8 | 9.7 | 1.8 | 1.5 |
| Slowest 1% | 387.5 | 11.6 | 6.8 | 341.8 | 7.6 | 0.8 | 12.8 | 1.8 | 4.3 |
| After: typical | 327.3 | 8.4 | 5.0 | 304.4 | 0.7 | 1.1 | 6.1 | 0.7 | 1.0 |
| Slowest 1% | 371.3 | 12.2 | 6.0 | 319.9 | 4.8 | 12.3 | 12.3 | 1.6 | 2.3 |

The limit is 303 ms: the delay and one packet. *Device* is mostly the harness, whose processes each write for 100 devices in turn. Neither run had a stall.
Stalls explain the runs above 470 ms: [copies went to the dead leader](../bugs/link/link-copies-go-to-dead-leader.md) in about a third of the failovers' runs.

## Options

Each was switched on alone, in runs of 66 s on eight idle EPYC cores, seeds 22 and 23, before `Apply` became cheaper. Two more rounds were discarded, because the
host withheld a quarter of the CPU time.

| Option | Median, ms | p99, ms | Its stage, ms | Point reads' p99, ms | Wire bits | Twins, cores | Choice |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 23608a3 | 384; 385 | 447; 444 | | 8; 9 | 3.79 | 1.47; 1.57 | |
| None | 398; 399 | 457; 458 | | 25; 22 | 1.74 | 1.68; 1.68 | |
| Send a burst 2 ms after its last frame | 395; 396 | stall; stall | Gateway: 9.1 to 6.7 | 23; 22 | 1.76 | 1.69; 1.70 | Kept |
| An entry between ticks | 391; 394 | stall; 457 | Tick: 5.4 to 0.7 | 23; 23 | 1.74 | 1.72; 1.74 | Kept |
| An even pace for `normal` and `low` | 393; 392 | 449; 448 | Total: 350 to 344 | 21; 20 | 1.76 | 1.88; 1.80 | Removed |
| The first two | 388; 389 | 445; stall | | 22; 21 | 1.75 | 1.79; 1.76 | |

The first two act only between ticks, so virtual time does not run them. Each has its own test there, and the second also runs under random faults.

- **The even pace** (fb83c741, removed in 1ca2b145). Lanes with simultaneous rows become due in groups, just as the next rows are written, so a tenth of a second's frames shared
  `high`'s entry. Spreading them cost 0.15 cores. The groups also reveal a collapse of the link: without them the first widening came after 1.1 to 1.3 s instead of 0.9 to 1.5,
  and the worst lag was 1.8 s instead of 1.7 at the median of 32 seeds.
- **A parity beside the copies** (the same commits). I first took the stalls for blocks that were lost together with their copy, and built this for them. In the model site with
  a killed replica, a parity every 400 ms cut the runs with a stall from 20 of 48 to 8, or to 5 if it covered the copies. But real runs stalled several times as often as double losses
  allow, and a trace of the paths showed the bug. What remains is one double loss in nine minutes by calculation, which raises the p99 of about a fifth of the runs of 120 s, and a long
  run's by 1 ms. The parity costs 3% more bytes.
- **A copy after 30 ms, in place of 50.** It gains 1 ms, computed from two traces, and covers fewer bursts of loss. Dropped.
- **A second copy**, as in 23608a3, would take about 0.2 bits per reading, which passes 1.7. Not built.
- **Generating the simulated rows after all writes.** The generator was a fifth of a host's loop. This changes the harness, not the product, and was not measured alone.

## Result

Runs of 120 s on five cores of the Xeon, with the trace. None broke a promise. Seeds 71 to 73 were not used for tuning.

| Build | Median, ms | p99, ms | Maximum, ms | Point reads' p99, ms | Wire bits |
| --- | --- | --- | --- | --- | --- |
| d63a2c44, seed 11, untraced, not alternated | 405 | 474 | 579 | 35 | 1.59 |
| New, seed 71 | 377 | 433 | 484 | 10 | 1.58 |
| New, seed 72 | 372 | 426 | 481 | 6 | 1.58 |
| New, seed 73 | 377 | 434 | 474 | 10 | 1.59 |

Four earlier runs alternated with a4617861 while other jobs raised the load average to 70 to 140, and saturated these cores too. On seeds 71 and 72 the new build's p99 was
810 and 529 ms, and a4617861's 570 and 734. Each of the four had a maximum of 1.2 to 1.3 s, not during the failover. They were not traced, so a third cause of stalls is not ruled out.
On an idle machine of 32 EPYC cores, 91ce4184 had a p99 of 429, 430 and 427 ms, and a4617861 in alternating runs 450, 458 and 450 (seeds 9021 to 9023). Each has its own harness, and the new one writes earlier. 23608a3 did not run beside them.
