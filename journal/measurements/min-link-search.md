# Measuring the minimum link rate

## The problem

The main number is a threshold: the lowest rate at which a 120 s storm meets four conditions. One real run
takes over two minutes and about 5 cores, two at once disturb each other's lag, and finding two thresholds to
3% by bisection takes about 14 runs.

## Options

| Option | Result |
| --- | --- |
| Bisect on real processes | Not built: over half an hour, and one scheduling stall sends the bisection to the wrong half for good. |
| Compute it from the codec's peak payload | Wrong by a third. The peak second with `high` nominal and the rest at `max_bound` is 513 kbps of payload, yet 382 kbps of wire passed: the lower priorities queue for most of their 10 s and ride out the peak. It is only the starting point. |
| Search in virtual time, confirm on real processes | Chosen. |

Both thresholds share one set of probes. A pass below a failure is ignored, because near the threshold the
result is not monotonic in the rate.

## What it found

`twinsync bench --find-min-link --seed 7`, at 5099acf, 600 turbines: 24 probes, 14 minutes, 60 CPU minutes.

| | Virtual time | Real processes |
| --- | --- | --- |
| Minimum | 376 kbps fails (93.8% of `high` samples fresh and nominal), 382 passes | 382 passes at the first attempt (99.998%) |
| Nominal | 1069 kbps widens, 1093 does not | 1093 passes at the first attempt |

The threshold is a cliff: 1.6% less capacity widens `high`. So the figure belongs to its seed. At 382 kbps,
seed 12 had only 89.5% of `high` samples nominal, in a run that a busy machine also stalled for 2 s. Quote
the minimum with its seed, and size a link above it.

## Wrong guesses

- **That the simulation always predicts the real run.** With 30 turbines and a 15 s storm it gave 39 kbps, and
  real processes failed at 39, 41, 45, 48, 50 and 53 and passed at 54. The likely cause, not isolated, is the
  DTLS handshakes with the restarted replica, which are a large share of so slow a link. A reported rate is
  therefore always one that passed on real processes, or it is marked as unconfirmed.
  With 3 turbines it gave 13 kbps, at which no real device registered within 2 minutes; 16 kbps was too slow
  and 20 passed. The search now stops at 20 kbps.
- **That the answer lies above the payload.** The first version probed at 1 and 1.5 times the peak payload,
  then stepped down by factors of 1.5. All four first probes passed, and the next round spent four at 341 kbps
  and below, three of them hopeless. It now starts between 0.7 and 1.3 times the payload and steps down by 1.2.
  The saving has not been measured at full size.
- **That memory would not matter.** The simulation's disks are in memory, and a widened lane keeps its rows
  in the spool. Eight probes peaked at 40 GB, so the number of probes at once now follows free memory.
- **That 12% of `high` values were needlessly flagged stale at the minimum rate.** The count included the drain,
  when the devices have stopped. Within the run it is 0.2%.
