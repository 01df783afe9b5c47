# The figures of 0.5.1

All data is simulated. The machine was an otherwise idle virtual machine of 32 AMD EPYC cores, with up to four runs at a time, 10 s apart. No seed had been used before.
No run broke a promise, and each compared all of history.

    twinsync bench --json --workload storm --kills 1 --seed S --training-seed S+100 --subscribers 2 --point-reads-per-s 200 \
      --delivery DELIVERY --link-kbps N

A first storm is `--workload front --training-workload normal`, and a cold site has no `--training-seed`. The seeds are 9031, 9032 and 9033, in that order.

## Link rates

| Site, kbps | Build | Met the minimum | `high` p99, ms | `low` complete, % | Devices late, ms |
| --- | --- | --- | --- | --- | --- |
| Trained as rows, 200 | b21284bf | 3 of 3 | 1,294; 1,372; 1,299 | 100 | Up to 540 |
| The same, seed 9031 | b0474f13 | 1 of 1 | 1,357 | 100 | 78 |
| Trained on change, 205 | b21284bf | **0 of 3** | 1,521; 1,510; 1,553 | 84.5; 89.0; 85.0 | Up to 251 |
| Trained on change, 210 | b21284bf | 3 of 3 | 1,601; 1,598; 1,520 | 100 | Up to 282 |
| The same, seed 9031 | b0474f13 | 1 of 1 | 1,503 | 100 | 157 |
| Cold as rows, 345 | b21284bf | 3 of 3 | 1,236; 1,301; 1,239 | 99.99 or more | Up to 630 |
| First storm as rows, 210 | 99b3fc6e | 3 of 3 | 1,276; 1,275; 1,300 | 100 | Up to 195 |
| First storm on change, 210 | b0474f13 | **1 of 3** | 1,490; 1,491; 1,500 | 95.7; 100; 98.0 | Up to 353 |
| The same, seed 9032 | 99b3fc6e | 1 of 1 | 1,485 | 99.999 | 187 |
| First storm on change, 215 | 6ff79505 | 3 of 3 | 1,489; 1,502; 1,503 | 100 | Up to 163 |

The changes between those builds leave `simulate`'s results at 200, 80 and 64 kbps as they were, with one seed each.

**Four runs on a starved machine.** With 99b3fc6e, three first storms on change at 215 kbps and one at 210 met no criterion: `high` was complete for 71 to 78%, with a p99 of 18 to 23 s.
The hypervisor withheld 8 cores on average, and the simulated devices wrote up to 2.6 s late. In every other round it withheld at most 3.3. A link at its cliff has no room to catch up after such stalls.

## What stands in the way

The targets on change are 205 kbps, and 210 in the first storm. Both were met until [each frame had its own held flag again](../decisions/compact-marks.md#the-holding-timeout), which costs 5 kbps
and keeps watches determined. The best code for that flag would save 1 of them.

## Lag, and two cores

[Performance](../../docs/performance.md#lag-and-cost-at-4-mbps) has b7dca192 against a4617861, in three alternating runs with one at a time.

On two of those cores, `demo` with 600 turbines had no stale `rotor_speed` in ten reads over 90 s, and the oldest was 1.08 s (6ff79505).
`go test -count=1 -timeout 30m ./...` passed in 14 minutes on two cores of a shared machine (23159c35).
