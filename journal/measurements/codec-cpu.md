# Compression against CPU and memory

## The problem

Each reading is encoded once and decoded three times, and the demo must do 480,000 a second on two cores.
Recursive least squares with n inputs takes about 2n² multiplications and n² numbers per stream, and choosing
inputs takes more. The limits are 400 ns and 2 kB per decoded stream.

All timings are from a shared 32-vCPU AMD EPYC virtual machine. *Warm* is the minimum of 25 runs per frame on
three devices, which is repeatable to about 3%. *Cold* is `BenchmarkSite`, with 600 devices, at load averages
of 30 to 130; only figures from runs at the same time are comparable, and even those only to about 15%.

## What compression costs

| Encode / decode, ns per reading | First codec | Final |
| --- | --- | --- |
| Warm, `normal` | 79 / 29 | 155 / 76 |
| Warm, `storm` | 121 / 50 | 233 / 100 |
| Warm, spar trace | 133 / 71 | 375 / 146 |
| Warm, every channel idle | 25 / 20 | 41 / 25 |

One cold run of each variant on the storm, at the same time, with five rows per frame and before prefetching.
The bits are those of [codec-predictor.md](../decisions/codec-predictor.md).

| Variant | Encode | Decode | Decoder, B per stream | spar | wide | rest |
| --- | --- | --- | --- | --- | --- | --- |
| First codec | 273 | 131 | 550 | 2.186 | 317 | 1,288 |
| Eight own inputs, no search | 235 | 198 | 982 | 2.401 | 218 | 1,128 |
| **Final** | 497 | 261 | 1,396 | 1.492 | 189 | 990 |
| Search every channel, no screening | 736 | 259 | 1,452 | 1.479 | 185 | 986 |
| Update only if a correction is expected every 6 samples, not 32 | 519 | 256 | 1,408 | 1.519 | 191 | 1,000 |

The search is the expensive part and runs on the device, where a real turbine has CPU to spare; only the demo
pays for 600 at once. In two 40 s demo runs side by side, the final codec used 0.25 cores more than the first,
of about 2.7 on the loaded machine.

## What helped

| Change | Gain |
| --- | --- |
| Prefetch the lane's state at the start of a frame | Cold, one row per frame: decode 350 to 220 ns, encode 460 to 315. Five rows: 174 to 151, and 239 to 222. |
| Screen channels by their innovations before the regression | A third of the encoder's time, for 1 to 2% of bits. |
| Store the covariance as lower panels | Decoder 1,820 to 1,550 B per stream on the storm, 2,570 to 2,210 on spar, together with smaller integer models. |
| Derive old deviations for a replay instead of storing them | 1,550 to 1,400 B per stream. |
| Record the search's window in 4 bytes per sample | 4.4 kB per stream for 1,088 rows, instead of 17 kB in float32. No measurable loss. |

The first profile of one-row frames was flat and misleading: every function that touched memory first looked
slow. The time was serial cache misses, several per channel. Arithmetic was never the limit.

## What did not

- Three passes per row (predict, code, update), so that channels overlap: no gain warm, and 0 to 25% slower cold.
- Prefetching only the frequent part of the lane's models: no measurable gain.
- Branch-free range coding and an unrolled kernel: only 3 to 4% warm. Kept.
- Eight own inputs without a search is cheaper, but 14% worse in the storm and 60% worse on spar.

## Floating point instead of integers

A covariance spans about ten orders of magnitude, which fixed point handles badly. IEEE addition,
multiplication, division and square root are exact on every CPU as long as nothing is fused or reordered. The
AVX kernels therefore use no FMA, the Go versions add in the same order, and a test compares the two bit for
bit. A disassembly of the arm64 build found the one product that I had missed: a division by 32, which the
compiler turns into a multiplication and then fuses.

Float32 RLS can lose positive definiteness. The update keeps the covariance exactly symmetric, refuses a
negative or excessive gain, and the filter then resets on both ends at the same sample. So no NaN, whose bits
differ between CPUs, enters the state.

## Not met

An idle channel takes 25 ns, not 10 to 20; it goes through the same function as any other. Encoding the storm
takes more than 200 ns.

## Version 2

The decoder's common case had a second implementation in 386 lines of assembly. It saved under a tenth of a twin's CPU, and every change to the
format had to be made twice, so it was deleted in 8d7dae3. The vector kernels stay, with four more for the trained predictor.

`BenchmarkSite` and `BenchmarkTrainedSite`, 600 devices in a storm of 40 or 60 s, one run each at load averages of 35 to 50, in ns per reading:

| Rows per frame | Adaptive: encode / decode | Trained: encode / decode |
| --- | --- | --- |
| 1 | 600 / 357 | 612 / 319 |
| 5 | 356 / 178 | 1,125 / 179 |
| 40 | 341 / 147 | 1,045 / 149 |
| 40, with `normal` and `low` at `max_bound` | | 2,360 / 134 |

A decoder takes 1,330 bytes per stream, and 1,570 with a model. The worst encoder is 0.2% of a core for one turbine. A model's weights are shared by
all devices and stay in the cache, which is why it decodes no slower than the adaptive predictor, whose covariances do not.
