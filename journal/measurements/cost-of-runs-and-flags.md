# What runs, held flags and compared outputs cost the link

All data is simulated.

    twinsync simulate --workload storm --kills 1 --seed 2011 --skip-history --delivery DELIVERY --link-kbps N

Each cell is one bisection of five runs in virtual time, with 600 cold turbines: the highest rate that failed, and the lowest that passed, in
kbps. No run broke a promise. One seed and steps of 4 to 8 kbps cannot resolve a change of less than about 4%.

| Readings arrive | Criterion | 23608a3 | 47786a9d |
| --- | --- | --- | --- |
| As rows | Minimum | 332, 340 | 332, 340 |
| | Survival | 104, 108 | 108, 112 |
| On change | Minimum | 340, 348 | 348, 356 |
| | Survival | 120, 124 | 132, 136 |

The changes were not measured apart. Only delivery on change has [held flags](../decisions/held-and-disputed.md), so they are the likely cause of
its 10% at survival. Trained sites and first storms were not measured.

On real processes at eddedb95, one run of `bench --workload storm --kills 1` with 600 turbines on 4 Mbps checked 1,155 million values and
broke no promise. `high` lagged by 454 ms at p99, and by 493 ms at most.
