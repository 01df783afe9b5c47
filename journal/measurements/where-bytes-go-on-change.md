# Where the link's bytes go on change

All data is simulated: 600 trained turbines in `storm`, with the leader killed at the peak.

## The peak

    twinsync simulate --workload storm --kills 1 --seed S --training-seed 8921 --skip-history --delivery DELIVERY --link-kbps N

A temporary patch logged the range coder's position after each part of a frame, and the size of each new block. Figures are kbps from 46 to 58 s, one run each,
and every run met the minimum. The link is full then, so the other lanes get what `high` leaves and buffer the rest: compare them per row.

| Build | 23608a3 | d63a2c44 | d63a2c44 | Compact marks | And round robin |
| --- | --- | --- | --- | --- | --- |
| Delivery, kbps; seed 8821 | On change, 218 | Rows, 200 | On change, 218 | On change, 205 | On change, 200 |
| `high`: frames a second | 1,067 | 750 | 1,068 | 1,002 | 1,126 |
| Samples | 127.4 | 126.7 | 127.6 | 127.0 | 127.3 |
| Held flags | 0 | 0 | 6.8 | 3.8 | 3.8 |
| Row counts | 2.1 | 0.8 | 2.1 | 0.4 | 2.1 |
| Exact channels and times | 1.5 | 1.4 | 1.4 | 1.4 | 1.3 |
| Handles, checksums and the ends of codes | Not logged | 3.1 | 8.8 | 8.5 | 4.0 |
| Others: rows a second | 10,032 | 9,203 | 8,641 | 8,377 | 8,081 |
| Samples | 47.4 | 43.6 | 40.2 | 39.5 | 37.5 |
| Held flags | 0 | 0 | 7.6 | 1.2 | 1.2 |
| The rest of their frames | 7.8 | 6.8 | 5.9 | 5.7 | 5.4 |
| Their tables and checksums | Not logged | 4.0 | 4.7 | 3.8 | 4.7 |
| Packet headers, repairs, control and the margin | Not logged | 13.6 | 12.9 | 13.7 | 12.7 |

[Compact marks](../decisions/compact-marks.md) gain 9.4 kbps alone, and [round robin](../decisions/round-robin-requests.md) 4.5 to 4.9. The gap between virtual
time and real processes was mostly [the CPU time of cost trials](../decisions/cost-trial-cpu.md), and partly [a raised delay](../decisions/standing-queue.md).

## Real processes

    twinsync bench --json --workload storm --kills 1 --seed S --training-seed S+100 --subscribers 2 --point-reads-per-s 200 \
      --delivery DELIVERY --link-kbps N

A first storm is `--workload front --training-workload normal`. The build is 0ec0ea0d, and the seeds 9011 to 9013 were used for nothing else. Their three runs
shared an otherwise idle virtual machine of 32 AMD EPYC cores, 12 s apart. No run was repeated, all of history was compared, and none broke a promise. The
earlier builds did not run alternately with them. `normal` and `low` were complete for at least 99.99% in every run.

| Site, kbps | Runs that met the minimum | `high` fresh and nominal, % | `high` p99, ms | `low`'s worst lag, s | Devices late, ms |
| --- | --- | --- | --- | --- | --- |
| Trained on change, 205 | 3 of 3 | 99.988; 99.978; 99.986 | 1,520; 1,560; 1,543 | 10.0; 10.1; 9.8 | 37; 135; 49 |
| First storm on change, 210 | 3 of 3 | 99.991; 99.995; 99.993 | 1,512; 1,473; 1,492 | 8.0; 8.1; 7.7 | 68; 91; 87 |
| Trained as rows, 200 | 3 of 3 | 99.984; 99.980; 99.995 | 1,313; 1,360; 1,255 | 10.0; 9.7; 9.9 | 60; 46; 57 |

The trained runs use up the whole lag limit of `low`, so 205 and 200 are at the cliff.

## Virtual time, and the worse runs

| Run | Result |
| --- | --- |
| On change, 205 kbps, before the final build: seeds 4011 and 7011 | Minimum |
| The same with 0ec0ea0d, seed 7011 | Missed: `low` complete for 96.4%, and `high` nominal for 99.6% |
| On change, 200 kbps: seed 8821; seed 7011 | Minimum; missed, with `low` at 86.5% |
| First storm on change, 205 kbps, seed 5007 | Missed: it decimates from 348 s on, when the demand is 191 kbps of 188 |
| Rows, 200 kbps: seeds 7011 and 8821 | Minimum |
| Survival as rows on 64 kbps, seeds 4011 and 4014 | Met twice; d63a2c44 meets the first only |
| Survival on change on 80 and 100 kbps, seeds 4013 and 7011 | Met, as with d63a2c44. On 80, `high` is fresh for 99.988% instead of 100%. |

## What stands in the way

- **Early losses.** Seed 7011 loses 2.2% of its first packets by chance. The gateway then plans for copies and parity while every lane still owes its first frame, and
  decimates for some seconds. A longer prior for the loss would slow the reaction to a link that is really lossy, and was not tried.
- **The limit** is about 148 kbps. `high`'s samples alone take 127, against a [floor](codec-entropy-floor.md) of 93.
- **The flags' remaining 5 kbps** are information. The best offline model saved 0.3 more.
