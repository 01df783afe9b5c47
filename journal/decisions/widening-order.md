# Widening few lanes far

All data is simulated, and all runs are in virtual time.

## Problem

Backfill sends every widened row again in full. The goal was to send those at 0.8 of their live cost, instead of 1.14.

Both known ways need the values that shore already holds: `high` as an input, and the widened samples as a first approximation
([record-recovery.md](record-recovery.md)). Every replica would have to read stored history while it applies the log, with the same result
whichever sealed files it has. Keeping those values in the replicated state instead would add a ring of minutes to each `high` lane, and a
copy of it to each stored backfill frame, for an estimated 9 to 12%. Neither was built, so a row's backfill costs what it did.

The other factor is the number of rows. The allocator doubled the bounds of all similar lanes in turn. A lane at level 1 still sends
two thirds of its bits, and owes all of them again.

## Options

`simulate --workload storm-recovery --devices 60 --skip-history`, ended after 260 s, with a model of `storm` (seed 101, effort 0.25) and the leader killed at the
peak. Each cell has the seconds from the storm's end until history is complete, and the kB of backfill. Seed 1 chose the design.

| Order of `low` and `normal` lanes | Seed 1, 56 kbps | 72 kbps | Seed 2031, 56 kbps | 72 kbps |
| --- | --- | --- | --- | --- |
| Level by level, by the present rate (until now) | 129; 383 | 63; 310 | 127; 378 | 61; 299 |
| Lane by lane, by the nominal rate | 100; 292 | 42; 208 | | |
| **That, and a partly widened lane first** | 95; 278 | 39; 195 | 93; 273 | 38; 190 |

Backfill falls to 0.64 to 0.72 of its bytes. `normal` is widened for 8.4% of the run on 56 kbps, not 14.1%. `low` is unchanged, because all its lanes reach
`max_bound` before any `normal` one is touched. The gain shrinks with the link, to none where every lane must be at `max_bound`. On 46 kbps no variant had finished by
260 s, and `normal` was widened for 10.5% instead of 15.1%.

Near the least rate (`storm`, seed 2031) the order does no harm. On 30 kbps both keep every lane fresh. On 27 kbps `high` is fresh for 99.97% instead of
99.90%, and on 24 both fail alike. Shore does no more work per row.

## The trade-off

A widened stream is now at `max_bound`, 16 times its bound by default, where it used to be at 2 to 8 times in a moderate shortage. Its owner has accepted that
bound, guards keep alarms exact at any level, and the other streams stay nominal. `high` still goes level by level: its live precision is the main job, and
by then the other lanes owe far more.

`eval`'s sustained rate still assumes the former order. It was 9% too low then, so it has more margin now; I did not measure how much.

## At full size

600 turbines, seed 2032, the same model, one run each.

| | Level by level | Lane by lane |
| --- | --- | --- |
| `storm-recovery` on 500 kbps: seconds until history is complete; MB of backfill | 113; 3.78 | 81; 2.68 |
| `storm` on 205 kbps: `high` fresh; the others fresh and live | 99.995%; 100% | 99.989%; 100% |
