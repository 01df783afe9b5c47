# The allocator: when to widen

Superseded by [One feasibility test for every overload step](overload-feasibility.md).

[overload-feasibility.md](overload-feasibility.md) has replaced the measures of load and the predicates below. The first part describes the allocator before that, with the later changes in [overload-stability.md](overload-stability.md). The second, from [The problem](#the-problem) on, is the history of the one that it
replaced, which guessed demand from old frames. All figures are from simulated turbines in virtual time, and `storm` is seed 1 with
one kill of the leader. [overload-late-encoding.md](overload-late-encoding.md) has the roofline and the requests.

# Part 1: stages and one margin

## Starting a stage and sizing it are different questions

"The first step at which every deadline is met" keeps the buffer full at every step: at some middle level the backlog grows to the
lag limit, and when the peak arrives no time is left to hold `max_bound`. So a *kind* of degradation starts only when the deadlines
demand it, and once started it is sized so that the backlog drains. The lag limit is thus a buffer twice: before the first widening,
which sets the nominal rate, and before the first decimation, which sets the minimum rate.

| Constant | Value | From |
| --- | --- | --- |
| `margin` | 0.1 | Chosen once and never tuned. Degrade above 1, restore below 0.9, both up to 0.95 |
| `intervalRange` | 4 | The shortest frame, the look-ahead and the time to drain; derived in overload-late-encoding.md |
| Usual backlog | a third of the interval | Between the 2 s frames of an idle link and the half interval of a full one |
| Immediate widening | a load of 2 | The buffer then fills within one lag limit |
| `maxMissProbability` | 0.1% | The staleness that `high` is allowed |
| `typicalLossRate` | 1% | The link's specification |
| A turn, and the holds of leases and copies | the longest lag limit | |
| `reportTimeout` | two report intervals | |
| Time until decimation saves a frame; time constant of restoration | half of the lag limit | Two shortest frames; the mean time until a lane's next frame |
| `maxEstimateError` | 2 | Measured in overload-cost-estimate.md |
| `tiers` | 5 rows | The old table's 9, as shares of the lag limits |

## When to widen first

| Look-ahead of the backlog test | `storm` at 1,100 kbps |
| --- | --- |
| A whole lag limit | widened, at a wait of 5 s |
| Half | widened |
| 0.4 and 0.2 | nominal |
| **A quarter**, with 2 s frames on an idle link | nominal, and at 1,070 too |

With a quarter, `surge` reached subscribers widened after 0.74 s. Widening at once above a load of 2 made that 0.55 s, of which about
0.33 s is the link and up to 0.1 s the checker's sampling. A faster rate estimate (200 ms for 300) changed nothing.

## When to decimate

| Test | Result |
| --- | --- |
| The backlog cannot meet its deadlines | Decimated at 365 kbps with the oldest lane 5.7 s old. `high` is two thirds of that load, so 3% of error in it is 10% of the buffer |
| The same, by a margin of 10% or 20% | Still decimated at 362: for seconds after the onset the reports are up to 25% too high |
| Only when a lane is late | `normal` fresh for 90% at 255 kbps: the lanes were all due together, and it took seconds to serve them |
| **The next frames, by their real deadlines** | Passes at 360; `low` fresh for 99.8% at 255 |

My first loads treated the backlog as a fluid with evenly spread deadlines. After a start, a stall or a run of short frames the lanes are
all the same age, and the fluid said 0.85 while they were 13 s old. The deadlines are since counted in eight buckets, both for this test
and for the span of a frame. The spans alone, from fluid to buckets, took `normal` at 1,100 kbps from 99.0% fresh to 100%.

Shedding needs a real late lane of that priority or a higher one. Without that condition one allocation went through all nine stages on
a transient estimate, and shed `high` at 128 kbps although a longer interval would have kept it fresh.

## `high`'s interval

It is the lag limit less one repair. At 1% loss a repair may be late by 5% of the interval for 0.05% of staleness, which keeps eight
rows per frame when the link's estimate of a repair is a little over 1.2 s. Requests are made just after the last whole row.

Where a repair takes longer than the limit, as with 600 ms each way, a loss is stale for `interval + repair - limit`, so the stale
*share* does not fall with a shorter interval. The old floor of 500 ms then only doubled the cost of decimated frames.

On 12 lossy draws of 100 turbines, reserving one copy raised `high` from 98.09% to 98.51% fresh, and two draws from no service to the
minimum. It cost `normal` 4 points of nominal time. I did not let the copy decimate or shed the others: on `backup-link` that would,
by calculation, make all of them stale to take `high` from 99% to 99.9%.

## Oscillation

Lanes that are widened within 5 s of a narrowing number 500 to 1,200 in `storm` near the minimum rate, where the old allocator had
none. They follow the storm, when a frame at `max_bound` has a few bytes and says little about nominal bounds.

| Attempt | Oscillations at 128 / 140 / 355 to 360 kbps |
| --- | --- |
| One calibration for all levels | 3,216 / 2,868 / 1,131 |
| Restoring only after 1.25 s of room (dropped: larger steps, and `low` staler at 128) | 2,151 / 3,005 / 1,428 |
| A calibration per level | 1,197 / 1,575 / 1,177 |

[overload-stability.md](overload-stability.md) has the cause and the cure.

## Found by the text scenarios

Restoration stopped at the first lane without room, so one lane larger than the link kept the whole farm degraded. My first fix skipped it,
and then restored its level while it was shed, after which it could never fit again. Of 126 single-operator mutations of the package, six
survived the first scenarios, and three more scenarios were added for them.

## Draws that were not used for tuning

| Draws 101 to 130, 100 turbines | No service | `high`, `normal`, `low` fresh | `high` nominal | Nominal service |
| --- | --- | --- | --- | --- |
| The last release | 13 | 98.78, 97.34, 95.86 | 93.6 | 7 |
| This allocator, with the new link and codec | 9 | 99.46, 99.69, 99.68 | 99.4 | 12 |

## What limits the rest

| Case | Limit |
| --- | --- |
| Survival below about 135 kbps | A one-row `high` frame every 0.6 to 0.7 s leaves the others too little at the peak, and a start takes 11 s of the link |
| `high` nominal below about 265 kbps | `high` alone takes 230 of the 236 kbps that 255 leave, for the seconds in which its predictors learn |
| The first widened value after a drop from 4,000 to 260 kbps | The decision follows within 1 s, but the repairs of what the link's queue dropped take 2 to 3 s more |

# Part 2: the previous allocator

## The problem

The two main numbers pull in opposite directions. The nominal link rate is lowest if widening comes as late as possible, with the
10 s lag limit as a buffer. The minimum link rate is lowest if widening comes at once, because a buffer filled at nominal bounds is
gone when the peak arrives. And with 4 s frames the gateway learns of a change in demand seconds late.

## Method

A table of the codec's frame sizes per device, lane, level and second of `storm` (seed 1) drives the real gateway and link code in
virtual time, with the leader killed at the peak. A search takes 20 s, against minutes in the whole-system simulation. The table ignores
the cost of changing level and smooths over a second; the whole-system figures in docs/performance.md come from other seeds.
The codec of this table peaked at 669 kbps with `high` nominal and the rest at `max_bound`, and at 1,984 kbps nominal.

## Each change's gain

| Change, in order | Minimum link rate, kbps |
| --- | --- |
| First version: widen when the backlog threatens the limit, or at once above a load of 1.8 | 565 |
| Reserve 400 ms of the lag limit, not 1,200 | 549 |
| Project the backlog 300 ms ahead, not 1 s | 546 |
| Trigger on load extrapolated by its rise, above 2.5 | 531 |
| Unrelated changes to restoration and the estimate | 540 |
| Drain the backlog in 25 s, not 10 | 543 |
| While demand surges, widen for half of the rise in advance | 537 |
| Widen `high` only once a frame has really waited the allowed time, or the backlog is 20% past it | 534 |

The early trigger matters most, and its threshold has a narrow window:

| Threshold | Minimum | Nominal |
| --- | --- | --- |
| 2.4 | 536 | 1,370 |
| 2.5 | 536 | 1,364 |
| 2.7 | 544 | 1,364 |
| none | 689 | 1,364 |

A plain threshold on load could not serve both: at 1.6 it gave 531 but a nominal rate of 1,472. The two cases pass through the same loads and
differ in how fast they do. For a while the nominal rate seemed not to react to anything; the search's lower bound was too high.

The slower drain costs 3 kbps, and we kept it. With 10 s, a 25% overload in a fade was answered by cutting demand by 60%, and half of that was restored
eight seconds later.

Not done: shedding the heaviest 1% of stream-seconds before widening `high`. By estimate it would lower the main number by 5%, but it makes the
busiest turbines stale in a storm, to fit the metric's allowance.

## Predicting a level's effect

The first model took a third off per level. The codec's real factor is 0.62 in calm weather and 0.77 in the storm. Bits per sample of
`0.9 × log2(1 + deviation / bound)` fit both: for `normal` at the peak it predicts 3.11, 2.33, 1.63 and 1.05 bits from 3.95, against a measured 3.05,
2.31, 1.60 and 1.03.

## Stale estimates

Longer intervals are the first response to overload, and they blind the gateway: a jump to five times the link widened nothing within 500 ms.
Because phases are staggered, a few frames arrive at every moment, and their median change predicts the other lanes. Multiplying the stored
estimates by it was unstable. Lanes that had just been measured were scaled too, surprised the allocator 4 s later, and scaled everyone else; a site with 1,000 kbps of
demand on 1,420 was widened to its limit. The correction is now applied to the output only and is never stored.

## Oscillation

A shed lane sends nothing, so its estimate dates from the worst moment to measure. Resuming on it overshot by a few percent, the backlog crept up
for half a minute, and 150 to 250 lanes were shed again. Restoring now waits until every lane has sent a frame, uses half of the room per step, and counts what it restored
twice until it is measured. Under constant fivefold demand there is then one restoration and no later change.

Serving `normal` before an overdue `low` seemed to follow the priorities. It starved the small frames that announce a shedding, so
operators saw 20 s old lanes with no announcement. The two lanes are now served strictly by deadline.

## Heartbeats

Allocations reach devices in heartbeats. At 100 ms their writes were 48% of the gateway's CPU profile. At 200 ms, with changes still sent at once and the
devices' timeout at 500 ms instead of 300, the gateway fell from 41% to 31% of a core and the 600 devices from 72% to 57% (one run each, on a busy machine).

## A priority inversion

The audit saw `high` stale for 16 s when a gateway died in a deep fade. In virtual time at 170 kbps, the standby's resent frames made a `high` backlog,
and the rule for that shed 434 `high` lanes while no other lane was shed. They then waited for the backlog of `normal` and `low` before they resumed.

| Change, in order | Worst `high` lag, with a gateway and later half of the devices killed |
| --- | --- |
| Before | 19.6 s |
| The other lanes take each step first, and `high` resumes on its own backlog | 7.3 s |
| The standby keeps the levels of the resent frames | 6.5 s; the backlog after the takeover is 108 kB instead of 182 |

Later builds gave 6.2 to 8.3 s. The standby still starts from the configured rate. Telling it the estimate needs a new field in acknowledgements, and by
calculation would leave 3.5 s, because 600 bindings and the unsaved frames take that long at this rate. It was built later: [gateway-takeover.md](gateway-takeover.md).

## A step of demand

`overload` drops the rate as the front arrives, so it measured the estimator more than the allocator. `surge` raises demand to five times a known
link at one instant. Its first run, on 500 kbps, showed three faults that the table of frame sizes had hidden.

| Symptom | Cause | Change |
| --- | --- | --- |
| `high` shed for 6 s although it fitted | The first second, in which predictors learn, costs 1.6 times the rest. | Shed `high` only once it has 600 ms of backlog. |
| 411 lanes resumed with a demand of 2,337 kbps, and were shed again | They had been shed before any frame showed the surge. | A lane shed in a surge is assumed to cost per sample what `high` does. |
| Nominal bounds 15 s after the end, on 650 kbps | With 4 s frames, seeing the end, measuring resumed lanes and delivering a narrowed frame each take 4 s. | While the link is idle, send four times as often: 8 and 11 s, and 7 to 8 s once that outlasts the last narrowing. |

In a fade, waiting for the lag limit before widening only built a backlog that later cost `high` its precision. The decision now comes 1.0 s after a collapse instead of 4.2.
Widening on any excess in a fade oscillated during recovery (490 lanes), so it needs a queue or a backlog. The frame after a restoration no longer counts as a
surge, which removed the other 178.

Two attempts at the shed lanes' estimate failed. Both extrapolated a lane by the change in `high` since its last frame. With a frame per row, `high`'s payload
is lost in the 3 bytes of overhead and measures 1 byte a second instead of 9, so a change of tier looked like a ninefold surge. Lanes then stayed shed with 60% of the link idle.

## Widening on the growth of a row

At 383 kbps, seeds 12 and 13 failed. Widening came 5 s after the front, with 50 to 60 kB already queued at nominal bounds, of about 125 kB that the lag
limit holds. In the model, widening at a fixed 4 s lowered the minimum by 5%, and before the front by 7%. Never widening `high` gained nothing.

The trigger extrapolated total demand, whose estimate is 4 s old. The bytes per `high` row show the front within a second, so demand is now multiplied by the
largest ratio of a priority's row size to its 2 s average, to the power 1.5. At 360 kbps that passes 2.5 after 3.7 s; at 1,080 kbps it peaks at 2.33.
With the power 1 the first comes 0.5 s later, and with 2 the second triggers too.

| Change, in order; whole system in virtual time, seed 1 | Fails at | Passes at |
| --- | --- | --- |
| Growth of `high`'s total demand | 368 | 374 |
| Growth of its bytes per row | 363 | 367 |
| Without the old rise of total demand, and with the [codec's discount](codec-predictor.md#reviews-after-a-widening) | 357 | 362 |

The surprise was the start of the run. Connecting devices looked like a rise, so lanes were widened for their first 20 s, learned worse predictors, and
cost about 10 kbps more in the storm. A size per row does not depend on the number of devices. On real processes a
[false fade](link-capacity.md#a-false-fade-at-the-start) had the same effect.

Two mistakes on the way:

- At 1,000 and 1,040 kbps, where the old trigger fired and then oscillated (958 lanes), the new one waited for the backlog, and `normal` was stale for 0.6% of the
  time. The 20% allowance was meant for `high`, and now applies only to it.
- Dividing the target by the growth let one noisy lane widen the quiet ones. That now needs a surge of the median device.

Seeds 11, 12 and 13 were not used for tuning. All pass at 370 kbps in virtual time, and only 11 at 364. The backlog is now near zero 6 s after the front, so no
earlier trigger can gain more. By calculation, intervals that follow the backlog, handles in phase order and 99.5% utilization would each gain 1% or less; none was built.

## The growth trigger cost the nominal rate

Extrapolating by the growth of a row's size passed at 1,089 kbps in virtual time. On real processes it widened at 1,089, 1,133
and 1,224 kbps, so the search gave a nominal rate of 1,420. Their estimates are noisier: a load of 1.23 was extrapolated to 2.58.

| First widening, on real processes | 1,133 kbps nominal | 370 kbps sufficient |
| --- | --- | --- |
| At an extrapolated load of 2.5 | 0 of 3 runs | 3 of 3 |
| At 3.5 | 1 of 1 | 1 of 3 |
| At 3.5 only if the payload took under half of the link in the last 10 s (c0e756c) | 4 of 4 | 3 of 4 |

I also tried requiring a measured load of 1.8 for every such widening, in partial runs. At 1,133 kbps the load reached 1.76, and at
370 one of two runs built a backlog that threatened the lag limit, so I dropped it.
The failed run of the last row had widened 7 s after its start, long before the storm; the cause is unknown. Seeds 11 to 13 were used for this choice.
