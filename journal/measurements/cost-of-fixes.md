# What the fixes cost

The third release (27bcaae) and b9b292c ran alternately, three times each, on an idle virtual machine of 32 cores. Each time, the five
rows below ran at once, each in its own network namespace, with 600 simulated turbines:

    twinsync bench --workload storm --kills 1 --link-kbps N --seed S [--training-seed S+100] \
      --subscribers 2 --point-reads-per-s 200

The seeds were 2011 to 2013. No run was repeated, and none broke a promise. Ranges are over the seeds.

| Site, kbps | Criterion | Seeds that met it: before; after | `high` p99, ms: before; after | Wire bits per reading: before; after |
| --- | --- | --- | --- | --- |
| Trained, 200 | minimum | 2; 2 | 1,244 to 1,504; 1,232 to 1,427 | 1.22 to 1.24; 1.24 to 1.26 |
| Trained, 100 | survival | 3; 3 | 1,380 to 1,457; 1,292 to 1,507 | 1.28 to 1.29; 1.29 to 1.30 |
| Cold, 345 | minimum | 3; 3 | 1,202 to 1,244; 1,207 to 1,280 | 1.54 to 1.55; 1.55 to 1.61 |
| Cold, 122 | survival | 3; 2 | 1,269 to 1,387; 1,342 to 1,552 | 1.51; 1.53 to 1.54 |
| Cold, 4,000 | nominal | 3; 3 | 446 to 508; 461 to 511 | 2.87 to 2.89; 3.61 to 3.62 |

A second series compared 27bcaae with d9a5f94 in the same way:

| Site, kbps | Criterion | Seeds that met it: before; after | `high` p99, ms: before; after | Wire bits per reading: before; after |
| --- | --- | --- | --- | --- |
| Trained, 206 | minimum | 3; 3 | 1,240 to 1,376; 1,240 to 1,468 | 1.23 to 1.24; 1.24 to 1.25 |
| Trained, 212 | minimum | 3; 3 | 1,245 to 1,355; 1,231 to 1,307 | 1.23 to 1.24; 1.25 to 1.26 |
| Trained, 100 | survival | 3; 2 | 1,324 to 1,455; 1,358 to 1,576 | 1.28 to 1.29; 1.29 to 1.31 |
| Cold, 128 | survival | 3; 2 | 1,279 to 1,488; 1,524 to 1,642 | 1.52 to 1.53; 1.54 to 1.55 |
| Cold, 134 | survival | 3; 3 | 1,293 to 1,482; 1,455 to 1,636 | 1.53 to 1.54; 1.55 |

- Survival has less margin than before. No trained rate between 100 and 200 kbps was tried.
- Both builds missed the trained minimum at 200 kbps on seed 2011, where they decimated `normal` and `low`.
- At 122 kbps and seed 2013, `high` was fresh for 99.84% of the time after the fixes, and for 99.996% before.
- At 4 Mbps the link carries 25% more. Frames are small there, so the longer checksum is the likely cause; that was not isolated.
- The five runs of the first series took 3,556 to 3,651 s of CPU, against 3,225 to 3,429: 10% more at the median. In the second
  it was 6%, within the range of the third release.
