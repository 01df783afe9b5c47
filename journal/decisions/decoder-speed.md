# A faster decoder for the same format

All data is simulated.

## Problem

Decoding is 38% of a fleet's `Apply` ([where-time-goes-fleet.md](../measurements/where-time-goes-fleet.md)), and over half of it on a site at 10 Hz.
Frames and states must stay the same bit for bit, so only the order of the work and the layout in memory can change.

I expected to find a regression since 23608a3, and found none: its decoder took 334 and 438 ns per reading where d63a2c44 took 344 and 451, in one pair
each. The 0.065 cores once given for it are 135 ns, which I could not reproduce with the short frames of a fast link.

## Method

A program recorded 52 s of frames of 150 turbines, restored several copies of their decoders in a random order, and decoded the frames for each copy
in turn. That is 100 to 200 MB of state, so none is in a core's cache. *Calm*, *storm* and *trained* have one row per frame of `high`, and five in the other
lanes. *Slow* is 100 s of `tags-200`. All builds of a comparison shared one vCPU of an Intel Xeon (Emerald Rapids) at load averages of 40 to 100, and I compared
their CPU times. Each checked every frame's checksum, and all ended in the same states. I tuned on seed 0, and report seed 77.

## Each change alone

Percent of the decoder's time saved against the commit before, in three runs.

| Change | Calm | Storm | Trained | Slow |
| --- | --- | --- | --- | --- |
| Store a covariance by rows, unroll the kernels, and sum eight rows at once (c05e5749) | 6, 6, 8 | 7, 8, 8 | 0, 0, 0 | 0, 1, 1 |
| A table of the history's rows (0c135a5e) | 4, 4, 5 | 5, 4, 5 | 0, 0, 0 | -1, -1, -1 |
| An inlined path for a residual of 0 (80f1769f) | 4, 3, 4 | 2, 2, 3 | 2, 1, 1 | 3, 4, 3 |
| A constant index per input, which replaces that table (d8c17cf2) | 3, 3, 4 | 3, 3, 3 | 0, 0, 0 | 0, 0, 0 |
| No work per cell for times and qualities that repeat, and tighter loops over a row (e2e92a8b) | 10, 9, 11 | 7, 8, 8 | 9, 9, 9 | 9, 10, 9 |
| The slow predictor calls its kernels directly (5bd5dcbf) | 0, 0, 0 | 0, 0, 0 | 0, 0, -1 | 2, 2, 2 |
| Prefetch only a slow lane's first channels (993127fd) | -1, 0, 0 | 0, -1, 0 | 0, 0, 0 | 8, 9, 8 |
| Prefetch only the fields of a lane that most frames use (787cd0de) | 5, 4, 3 | 2, 3, 2 | 4, 5, 5 | 4, 4, 4 |
| The trained predictor's loops (0f7ec34f) | -1, -1, 0 | 0, -1, -1 | 4, 4, 3 | 0, 0, 0 |
| A table for the gradient of a residual of 0 (8347103e) | 1, 1, 1 | 1, 1, 1 | 0, 0, 0 | 0, 0, 0 |
| Prefetch a covariance once its sample needs an update (9312383a) | 3, 2, 2 | 2, 2, 1 | 0, 1, 0 | 1, 0, 0 |
| **All** | **29, 29, 33** | **26, 27, 28** | **18, 19, 19** | **22, 26, 23** |
| Nanoseconds per reading in the first run, before and after | 235, 165 | 303, 225 | 198, 162 | 215, 167 |
| The encoder, without the last change | 13, 16, 13 | 11, 10, 11 | 11, 13, 11 | 11, 13, 12 |

- 9312383a saves 6% if every frame has one row. 441dc5d0 saves 2 to 3% with held flags, in two runs.
- Each frame of a `high` block shifted all codes after it. For 300 codes that took 220 to 235 µs, and now takes 14 to 15 (c2ef737e). The program above does not use blocks.
- An adaptive stream takes 55 to 85 bytes more, under 5%, for the history's spare rows and the indexes. A slow one takes 32 less, unless it has its own timestamps.

On an idle AMD EPYC of 32 cores, d63a2c44 against itself with the changes up to 8347103e, alternately. All rows ran at once. Nanoseconds per reading:

| Benchmark | Before | After |
| --- | --- | --- |
| `BenchmarkSite`, decoding `normal`, 1 row | 319, 302, 316 | 287, 263, 289 |
| 5 rows | 243, 218, 230 | 181, 168, 186 |
| 40 rows | 230, 195, 200 | 153, 129, 140 |
| `storm`, 1 row | 390, 347, 354 | 318, 298, 328 |
| 5 rows | 340, 272, 267 | 226, 193, 224 |
| 40 rows | 274, 225, 230 | 192, 155, 171 |
| `BenchmarkFleetApply` | 444, 406, 439 | 376, 348, 385 |
| `BenchmarkSlowSites`, `tags-1000` | 402, 357, 413 | 366, 304, 350 |
| `tags-200` | 662, 566, 526 | 538, 451, 664 |

9312383a was measured on the Xeon only.

The storm demo with 600 turbines ran for 60 s on two vCPUs of the Xeon, alternately with those two builds, at load averages of 70 to 110. It took 1.28, 1.28 and
1.42 cores before, and 1.28, 1.44 and 1.33 after, so the noise hides any gain. No run showed a stale stream after its first 5 s, and `high` lagged by at most 1.3 s before
and 1.1 s after. In a profile of the calm demo afterwards, the three decoders had 14% of the CPU time and the encoders 12%. The codec does not decide whether it fits.

## What did not help

These are one or two runs each, on seed 0.

| Option | Result |
| --- | --- |
| Profile-guided optimization, with profiles of the four workloads | 1 to 2% on adaptive lanes, and 4% on the others. Every dependency is then compiled a second time, which took 64 CPU-seconds for the test program alone, and a program that embeds `device` would not get it. Not kept. |
| Inline a filter's prediction into the loop over samples | 1 to 2% slower. Go then keeps the inner loop's variables on the stack. Small functions without calls are faster, hence the `go:noinline` in `field`. |
| Prefetch all covariances into the second-level cache; only the first 4 kB; none | 2 to 4% slower; 2 to 5% slower; up to 3% slower |
| Prefetch only the history's newest seven rows | Within 1.5% |
| Prefetch a slow lane's channels from inside its loop | Within 1% of leaving them to the CPU |
| The encoder's search correlates each candidate with four inputs at once | 3% faster in calm weather and 5% slower in a storm, whose windows are short. |

## The limit, and what stands in the way

The limit is calculated for *calm*, whose counts I measured: a filter has 17 inputs on average, and 61% of the samples update one (73% in the storm).

| Resource | Per reading |
| --- | --- |
| Arithmetic | About 160 vector operations per update, and 110 scalar ones per sample. That is 70 cycles on three ports. |
| The chain from one sample's class to the next one's | About 55 cycles |
| Cache misses | About 15 lines per stream and frame, and 60 per frame, so 6 per reading. That is 38 ns at 10 GB/s per core, and 100 ns if every frame has one row. |

So the limit is about 40 ns with perfect overlap and a whole core. The decoder takes four times that on a vCPU that shares its core. Before 9312383a, it spent:

| Part | Share | Obstacle |
| --- | --- | --- |
| Classes, range coder and mixer | 30% | Each sample depends on the last, and Go's code for it has about 300 instructions. A copy in assembly once saved 23%, and was deleted because it doubled the format's logic ([codec-cpu.md](../measurements/codec-cpu.md#version-2)). |
| The filters' kernels | 21% | The format fixes each product and the order of each sum. AVX-512 would be a third implementation, for an estimated 7% of the decoder. |
| Waiting in prefetches | 17% | A frame touches its lane's whole state. On the EPYC, one row per frame costs twice as much as 40. |
| Gathering inputs | 7% | Inputs from the same row allow no batch. |
| Passes over the table, the checksum and the audit | About 12% | None is above 2%. |

**`Apply` at 0.13 cores per site is 270 ns per reading, and the decoder alone now takes 145 to 200 in calm weather.** Much less needs a predictor with less state
and fewer updates, which costs bits ([codec-predictor.md](codec-predictor.md)) and a new format.
