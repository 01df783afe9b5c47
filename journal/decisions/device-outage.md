# Keeping or abandoning live segments in an outage

## Problem

When the link fails, each lane has one to two seconds of unsaved frames. Its predictors are useful
afterwards only if those frames are delivered, and they must arrive before any fresh value. Abandoning
the segment puts a fresh value first, and pays for a keyframe and for learning again.

In both designs the device stops encoding when the gateway reports the link down, and after one second
leaves further rows to backfill.

## Measurement

Deterministic simulation, `storm`, 120 simulated devices, both directions cut at 45 s, 30 s of running
after the return, seeds 11 and 12. 800 and 200 kbps stand for 4 and 1 Mbps with 600 devices. *Bytes*
are all frame bytes of the run, backfill included. *Stale* is the mean time for which a `high` stream
was over 2 s old, minus the outage; add about 1.6 s for the time from the return to fresh values.

| Link | Outage | Keep: kB | Abandon: kB | Keep: stale s | Abandon: stale s |
| --- | --- | --- | --- | --- | --- |
| 800 | 3 s | 1887, 1888 | 1953, 1955 | -0.38, -0.38 | -0.54, -0.54 |
| 800 | 10 s | 2073, 2067 | 2112, 2107 | -0.40, -0.40 | -0.56, -0.57 |
| 800 | 25 s | 2357, 2353 | 2347, 2343 | 0.22, -0.36 | -0.51, -0.58 |
| 200 | 3 s | 1854, 1850 | 1902, 1888 | 0.17, 0.26 | -0.13, -0.03 |
| 200 | 10 s | 1939, 1931 | 1897, 1888 | 0.22, 0.21 | -0.09, -0.11 |
| 200 | 25 s | 2177, 2162 | 2149, 2131 | 0.42, 0.29 | -0.04, -0.11 |

At 200 kbps after a 3 s outage, keeping also left `normal` at its nominal bounds for 83-84% of the run,
against 77-78%.

## Decision

The first version kept segments for 30 s, on the guess that learned predictors always pay. They do not:
after 25 s of a storm they are out of date, and keeping costs both bytes and time. Keeping saves 2-3% of
a 78 s run's bytes around a 3 s outage, for 0.2-0.3 s more staleness, and breaks even near 10 s. So
`outageFrameTimeout` is 10 s. The largest lag is a misleading measure here: the old frames lower it by 0.1-0.3 s
without making anything fresh.

Abandoning at once is commit 227b50e; d758a26 removed it.

The timeout first counted from the start of the outage. That was the wrong clock: in seed 9700038 of
`TestRandomFaultsUnderDecimation` a fade left a lane with 595 unsaved frames, 13 s old, when an outage of 8 s began. It
kept them, and its newest sample waited behind them for 11 s after the link's return. The timeout now counts from the
oldest unsaved frame, which in a plain outage is one to two seconds earlier.
