# One feasibility test for every overload step

All figures are from virtual time unless stated. `storm` has 600 simulated turbines and one kill of the leader. Tuning used seeds
21 to 23 and draws 301 to 333; the [result](#the-result) is from seeds 3011 to 3013 and draws 3001 to 3048. The design that this
replaces is in [overload-allocator.md](overload-allocator.md) and [overload-stability.md](overload-stability.md). It is last in
aa6a15d, and was removed in 850ba64.

Two storms of 300 devices were built from NREL's simulations, with a gain of 0.9 to 1.1 for each device. In *spar* a device plays the run at
8 m/s from a random row, and blends into the run at 18 m/s as `storm`'s front passes. Its model is from the other half of the
rows. In *barge* the devices play the gust and shutdown up to 6 s apart, forward and backward.

## The problem

The allocator had seven measures of load, and each step had its own rule about which of them to believe. A higher rate could
fail where a lower one passed: barge survived 80 kbps, but at 110 and 160 the other lanes were stale for 3% of the time. `high` always
used its longest interval on a full link, so one loss could take it past 2 s while the other lanes were nominal.

## The design

`getLoad` is the demand bound of earliest-deadline-first scheduling: the bytes that are due by a time, over the bytes that the link
carries until then, at the worst of some times. A step is a row of a table, with the times, the slack and the tolerance that it
needs. The span of a frame and the tier come from the same function.

| | Before | After |
| --- | --- | --- |
| Lines of the package, without tests; without comments and blank lines too | 1,078; 810 | 1,007; 750, and 19 lines for the measured error |
| Measures of load | 7, and a test of its own for the span | 1 |
| Predicates that start a step | 4 | 1, with two exceptions: a fade, and the late lane that shedding needs |
| Named constants; rows of numbers in tables | 17; 5 tiers | 15; 5 tiers, and 5 criteria with 20 numbers |

The package is easier to reason about, but hardly smaller. Restoration, rotation, tiers, copies and intervals are over half of it.

## The cause was the estimate

I had expected the predicates to be the cause of the stale lanes. With the new function alone, barge was no better. A log of real against
expected bytes showed why: a cold lane's first frames cost 2 to 10 times their report, because the codec has yet to learn 65 channels that
the cheap predictor finds quiet. The allocator saw a third of the link in use while lanes were 13 s old.

The gateway now divides the real by the expected bytes of the last 64 requested frames. An [earlier attempt](overload-stability.md#tried-and-dropped)
at this oscillated. This one corrects only the frames that are due, and never the rates, on which restoration mostly rests.

| `normal` stale in the first 45 s of barge, % | 80 kbps | 110 | 160 |
| --- | --- | --- | --- |
| The old allocator | 0.31 | 7.8 | 8.2 |
| The new function alone | 13.1 | 4.8 | 3.6 |
| With the error only where frames are larger | 0.30 | 0.00 | 0.00 |
| With the error in both directions | 1.09 | 0.01 | 0.00 |
| The final rules | 0.18 | 0.33 | 0.00 |

Both directions were kept, because only that met the minimum criterion with 200 trained turbines on 72 kbps. Weighting the error by a lane's
age matters too: without it cold 332 and trained 190 kbps lost the minimum criterion. Decimated frames had to be left out, because they are
reported for 9 s and often requested after 2.

## Each parameter

Some of these runs end at 45 to 80 s, so their shares compare only within a row.

| Parameter | Tried | Chosen |
| --- | --- | --- |
| `high`'s own deadline | At 2.8, 1.6 and 1.1 s, trained on 90 kbps, `high` was stale for 0.55, 0.095 and 0.051% | The time that a lane of mean age has left, about 1.2 s. It cost nothing at 190 kbps |
| Tolerance per interval, for the first decimation | 0.25 lost the minimum at 332 kbps cold; 0.5 and 1 did not | 0.5 |
| The same for later steps | With 0.5, `normal` was still changing 3 s after a surge | 0.25 |
| Lateness of the others before `high` is degraded | With none, `high` was widened in a surge that fitted, and on barge at 110 kbps. Testing only the last time left barge 1.1% stale at 80 | An eighth of the interval |
| Slack of widening | A third and a half gave the same rates; the half had 5 oscillations against 149 at 190 kbps | A half |
| `high`'s margin | Without faults its worst lag fell from 1.93 to 1.73 s at 780 kbps | A tenth of the limit, which fades already had |
| Restoring while frames are short | `high` was restored during a start while the others were 12 s old | Still forbidden |

## What failed

- **Decimating only as much as the deadlines need**, without asking that the rates can last. It kept 3 to 10 points more of the
  time complete below the minimum rate. But the buffer then stays full, which is no slack.
- **Sparing a lane whose decimation raises the load.** It changed nothing that I could measure, so the old rule for that is gone too.
- **Other shortest spans** (3/16 and 3/8 of the interval), **a longer look-ahead for widening, and using the time for a repair
  before decimating.** None met the minimum criterion on a lower rate. At 186 kbps trained, `high` takes 80% of the link, so 3% of error in it is 15% of what the others get.
- **Testing one time only** for widening. Keyframes that were due later then started no step at all.
- **Forgetting keyframes in the tiers.** A trained site then sent 1,200 `high` frames unasked in its first second, and `high` was stale for 1%.
- **Short runs for tuning.** `--duration` compresses the storm, which I noticed after two rounds. The sharper onset did show the weak test of `high`'s deadline.

## The result

Both allocators ran on the codec of f692b8a, with a model from seed 3111. The new one ran in steps of 3%, and the old one on every third
of the recorded rates and on five of `storm`'s. Five recorded runs of the new one did not end in time, nor did the old one's on spar at 191 kbps. Two changes followed these runs. Queued `high`
frames get a lag limit more, so that the burst of a repair widens nothing; that changed no criterion in 12 runs of storms and fades. And
training sources are widened earlier.

| Lowest rate from which every rate passed, kbps | Old | New |
| --- | --- | --- |
| `storm` trained: survival | One seed failed at 90, and one at 180 | 90; two seeds at 88 |
| `storm` trained: `high` nominal; minimum | 186; 191 | 189; 194, and one seed at 191 |
| `storm` cold: survival | 105, the only rate tried | 102, the lowest tried |
| `storm` cold: `high` nominal; minimum | not run; 333, and one seed at 323 | 240; 333 |
| Barge: survival; minimum | 175; 175 | 72, the lowest tried; 151 |
| Spar cold: survival; minimum | 209; 209 | 72, the lowest tried; 185 |
| Spar trained: survival; minimum | 94; 146 | 91; 138 |
| Runs that failed a criterion which a lower rate met | 12 of 58, all survival | 4 of 310 |

Of those four, one lost survival: trained seed 3011 passed 85 kbps, and at 88 `low` was stale for 1.01%. The others lost `high` nominal
within 6% of its threshold, on barge at 103 kbps and on trained spar at 123 and 126.

| Draws of 100 turbines | Old | New |
| --- | --- | --- |
| 48 cold: met survival; minimum; nominal | 35; 34; 11 | 35; 34; 9 |
| `high`, `normal`, `low` stale, % | 0.45, 0.03, 0.04 | 0.24, 0.01, 0.01 |
| `normal`, `low` stale or incomplete, % | 1.2, 2.0 | 1.5, 2.8 |
| Oscillations per draw | 23 | 31 |
| 10 trained: met the minimum; `high` stale, % | 8; 0.26 | 7; 0.10 |

Two more trained draws did not start with either allocator. In the one whose log I read, the model was not delivered in time.

Without faults, `high` was never stale in 18 storms: trained on 285, 500 and 800 kbps, and cold on 500, 1,000 and 2,000. Its worst lag was under 2 s.
The old allocator was stale in one of nine, and reached 1.9 s in all of them. On real processes a trained site met the minimum on 200 kbps, in one run on a busy machine.

So the new allocator is better where the old one failed, and costs about 2% of the minimum rate on our own generator. It decimates
sooner, where the old one accepted up to 1% of staleness. I kept it, because a site's data will not be the generator's.

Nothing was gained on headers, reports or repair. By calculation, full packets below 220 kbps would save 1.1 kbps and a ninth row in
`high`'s frames 0.7, and both would be paid for with `high`'s freshness.

## The gateways' CPU time

In a profile of 3,000 turbines, writes to devices were 36% of the gateways' samples, reads 17%, Go's scheduler 16% and the allocator 4%.
The margin shortens `high`'s frames, which adds requests. Heartbeats are therefore up to 280 ms apart while frames are requested, and reports
550 ms. That was not measured by itself.

`bench --workload storm --devices 1500 --link-kbps 2000 --duration 40s --subscribers 1 --point-reads-per-s 50`, in turn on three machines of 8 cores:

| | Cores of both gateways | `high` p99, ms | `high` fresh, % |
| --- | --- | --- | --- |
| Old | 0.67, 0.65, 0.74 | 1,581, 1,274, 1,354 | 99.97, 100, 99.97 |
| New | 0.73, 0.68, 0.68 | 1,136, 1,152, 1,152 | 100, 100, 100 |
| New, limited to two threads (dropped) | 0.59, 0.53, 0.57 | 1,657, 1,212, 1,143 | 99.88, 100, 100 |

The CPU time is unchanged. Two threads save a fifth of it, but failed survival in one run. Most of the rest is the kernel's cost of one
write per heartbeat, and fewer heartbeats would delay a failover.
