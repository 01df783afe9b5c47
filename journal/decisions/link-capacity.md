# Finding the capacity of the link, and of shore

## The problem

Rain lowers the link's rate without notice, and loss says nothing: 20% of packets can vanish on an idle link. Feedback is 600 ms
old. The allocator turns each error of the estimate into announcements, so the estimate must be steady as well as quick.

## Design

A standing queue proves that the link is saturated, and then its delivery rate is its capacity. So the estimate changes only
on queueing delay, and is set by measurement instead of being halved. Recovery needs probes, with padding when there is no data.

## What failed

All in the link simulation with 5% loss in bursts of 4 and 20 or 30 ms of jitter, unless stated. Only changes with a figure
were measured alone.

| Attempt | Symptom | Fix |
| --- | --- | --- |
| Any delay above the threshold is congestion | A route that became 150 ms longer drove 4,000 kbps down to 201, each cut measuring the previous one | The queue must grow or overflow. A constant one is only drained. |
| Loss in the window is overflow | One random burst in a 250 ms window gave 940 kbps on a link of 1,500, and 293 on 400 | Up to ten packets count as random if the queue is short or they are a small share. |
| Judge a probe by the first sample after it | With little data the queue had drained by then: 1,778 on a link of 1,500 | Use the last sample sent during the probe. |
| A probe without a visible queue proves its whole rate | A 12% excess hides in jitter: 449 to 492 on a link of 400 | Credit only the rate that the measured delay implies. |
| No pause after a probe | Leftover queues of 200 ms accumulated and became the baseline | Send at 0.75 for as long as the probe lasted. |
| Learn the typical delay and its deviation as moving averages | An estimate 2% too high built a queue so slowly that both followed it, to 335 and 124 ms. Every probe then passed: 1,806 on a link of 400 | Take the deviation between consecutive samples, and cap the typical delay by it. |
| Loss rate averaged per acknowledgement | 7 to 10% at a true 5%, since idle paths weigh as much as the busy one | Average by bytes. |

After these, over 12 seeds of 20 s each, the estimate stayed within 346 to 421 kbps on a link of 400 and 654 to 712 on one of 700. `high` was
over 2 s for 0.01% and 0.08% of the time. The pause between probes is 1 s. With 2 s the estimate is a little steadier (372 to 404), but nominal
bounds returned 10.6 s after an overload ended.

A collapse from 4,000 to 260 kbps takes `high` to between 2.0 and 2.6 s: a second of frames sent at every row is lost at the full
queue and must be sent again at the low rate. Acting after 60 ms of saturation instead of 250 when most packets are lost changed none of
eight such runs, because one step between samples is already that long, and it was dropped.

A link whose queue holds less than about 60 ms gives no delay signal. That is a known gap.

## Two gateways

The plan was a connection between the gateways to divide the budget. Shore already knows which gateway carries which device, so each
acknowledgement states the other's count instead. One bug: the share was updated after the allocator ran, so a standby's first 60
devices met a 1% share and were widened on an idle link.

## Shore is a bottleneck too

The wrong guess was that strict priority on the link makes backfill harmless. The simulation agreed, because decoding takes no
virtual time. On real processes `high` was stale for 8 s after an outage. A link full of backfill is 3 million readings a second,
six times the live load, and live frames wait behind it in one log.

Acknowledgements now carry the replica's delay from receipt to application, and backfill has its own rate: it grows slowly and falls
when that delay rises. On a simulated shore that can apply 2,000 kbps, with 1,300 to spare:

| Variant | `high` lag p99 | Backfill, kbps |
| --- | --- | --- |
| Growth of 2% of the link per step, a few devices at a time | 600 ms | 756 |
| The same, at most one grant a second per device | 600 ms | 1,014 |
| And growth of 1% per step | 500 ms | 979 to 1,009 |

Without backfill the p99 is 400 ms. Without any limit, on a similar shore model, lag grew without bound: 27 s after a minute. The
second row was a surprise. When a few devices send fast, a repaired loss releases 650 ms of their data in one log entry, which looks like
overload and is one. Spreading the rate over more devices makes that burst small.

With an unlimited shore, three minutes of outage drain in 24 s, so an hour takes about 8 minutes.

## A collapse, again

Counts are seeds in which `high` reached 2 s, as in [link-repair.md](link-repair.md#a-second-loss).

| Change | By itself |
| --- | --- |
| Measure after 80 ms if less than half passes | The estimate comes 0.8 s after the collapse instead of 1.0. With the repair timer it now pays: 1 of 32 against 3. |
| Do not refine a measurement across the overflow | Each path reports its losses at another time, which took the estimate to 362 kbps on a link of 260. 1 of 32 against 32. |
| But refine one that itself involved loss | The previous row alone kept 65 kbps on a link of 700 after a random burst, and shed `high`, in 3 of 72 storms with a fade. Now 0 of 96. |
| Count the bytes of overtaken acknowledgements | No change. Dropped. |
| Stop spare copies at the first sign of a queue | 21 of 96 against 26 in `fade`, together with a change of the allocator. |
| Probes of 300 ms instead of 400 | 11 of 96 against 25. 240 ms gave 15. |
| Probe every 5 s unless lanes are degraded | 15 of 64 against 14: it only moves the moment. Dropped. |

What seemed to remain is the link's queue. An unannounced drop is invisible for a round trip, and by then the queue holds 600 ms of old packets. The first lost
row arrives 1.8 s late at best, so a random loss among the next twenty packets passes 2 s: 8 of 48 seeds in `overload`. In `fade`, a step to a rate that is
still above the demand is found only by a probe, which fills the queue seconds later: 13 of 96 seeds have a stale moment more than 3 s after a step,
and 0.008% of all samples are stale. If the link is full at each step, as in a storm with that fade, it is 46 of 96 and 0.14%.

## Refining across an overflow

Most of `overload`'s failures were not random loss. The first estimate was right, and 0.6 s later a refinement raised it from 250 to 370 kbps or more, which
filled the queue a second time. The rate counted all sent bytes that were not known to be lost, and another path had not yet reported its overflow.

A new model, with the codec's frame sizes and a standby, shows this more often than the earlier one. Cells count the seeds in which `high` reached 2 s.

| A refinement | Drop to 260 kbps | The same at five phases | To 180 kbps |
| --- | --- | --- | --- |
| As before | 38 of 60 | 15 of 30 | 8 of 30 |
| Never follows a lossless measurement | 4 of 60 | | |
| Raises a lossless one by at most 10% | 1 of 60 | 4 of 30, up to 3.2 s | 8 of 30 |
| Uses the received bytes once there is loss | 24 of 40 | 20 of 40 | 4 of 40 |
| **Raises only as far as the received bytes prove** | 1 of 40 | 5 of 40, up to 2.1 s | 4 of 40 |

The last row was measured together with the earlier measurement that is described below. On 96 other seeds:

| | Before | After |
| --- | --- | --- |
| `overload` reaches 2 s; worst lag | 73; 3.2 s | 7; 2.1 s |
| `fade` has a stale moment later than 3 s after a step | 14 | 5 |
| The same with a storm; `high` was shed | 42; 0 | 47; 2 |

In the whole system, 1 of 12 `overload` seeds reaches 2 s, against 3. In that one a block, its retransmission and the copy were all lost at random. The gain in `fade` is
within the spread between sets of seeds, which gave 7 to 14 of 100 for similar builds.

What did not clearly help the storm with a fade, which had 43 of 100:

- **Measuring after 80 ms when under three quarters pass:** 35. Dropped, because a scheduling stall could imitate it.
- **Also holding back `normal` and `low` from the first sign of a queue:** 32, but 14 against 9 in `fade`.

In the traces, a step on a full link leaves `high` 0.5 s of queue and then 14 kB of backlog, so one more loss passes 2 s up to 3.5 s after the step. Later
stale moments follow repeated loss of one lane's blocks. Both sheddings came from a first measurement that took a random burst for an overflow, and gave 42 and 66 kbps on a link
of 400. That is not fixed.

## A false fade at the start

On real processes at 370 kbps, 2 of 8 short starts lowered the estimate, to 306 and 346 kbps, and so widened `normal` and `low`. A full packet and the pacer's burst take 52 ms there,
which is already the threshold while the typical delay is still 0. A late DTLS handshake, which is not paced, probably supplied the growth. The typical delay now starts at one packet's sending time.
`storm-failover` at 370 kbps failed its one run before that, and passed both after.

## A state machine

The estimator above took any growing delay for a fade. With 300 ms of jitter on a link with room to spare it widened thousands of lanes, and
behind a queue of under 60 ms it saw no fade at all. Its rules had each been added for one benchmark.

`BenchmarkTrials` in `internal/link` draws links of 100 to 4,000 kbps, a load, and one kind of disturbance, and runs the real sender under a
source that follows the estimate. Seeds 1 to 120 were used for tuning. The table has seeds 1,001 to 1,200, old / new; the new column includes
the rule for copies and the smaller overhead.

    go test ./internal/link -run xxx -bench Trials -benchtime 1x -trial-seed 1001 -trial-count 200

| Disturbance | Links with a false fade, % | `high` stale, % of the time | Goodput, % | Detection p50, s |
| --- | --- | --- | --- | --- |
| None | 0 / 0 | 0.000 / 0.001 | 97.2 / 97.0 | |
| Jitter of 50 to 300 ms | 41 / 1 | 0.07 / 0.01 | 91.5 / 96.9 | |
| A delay step | 5.5 / 0.5 | 0.09 / 0.03 | 96.2 / 95.9 | |
| Loss of 3 to 20% | 0 / 0 | 0.02 / 0.04 | 94.6 / 93.6 | |
| Loss bursts | 0 / 0 | 0.07 / 0.06 | 95.4 / 95.3 | |
| Two fades | | 1.17 / 1.17 | 88.7 / 86.2 | 1.06 / 1.04 |
| with a queue of 20 to 200 ms | | 19.1 / 1.23 | 81.8 / 84.5 | never / 1.28 |
| with a queue of 0.8 to 3 s | | 3.35 / 2.58 | 87.1 / 83.3 | 1.10 / 1.03 |
| with jitter | | 1.86 / 2.56 | 81.2 / 85.4 | 1.13 / 1.56 |
| with loss bursts | | 1.51 / 1.42 | 86.0 / 83.1 | 1.11 / 1.07 |
| with a delay step | | 2.16 / 2.20 | 86.3 / 83.5 | 1.27 / 1.27 |

Two things got worse. A fade under heavy jitter is found 0.4 s later, which is the price of not finding one where there is none. And recovery
takes about 6 s instead of 5, because a probe adds an eighth instead of a quarter; that is most of the lost goodput. In return the estimate
sits 1.5% below the link instead of 4%. The number of constants did not fall: 19 against 18, though each now states its derivation.

The whole system, with the same allocator on both sides:

| | Old | New |
| --- | --- | --- |
| 200 turbines on 1,000 kbps with 300 ms of jitter, 3 seeds: announcements | 232 to 3,087 | 0 |
| The same: `high` fresh; worst lag | 96.2 to 99.9%; 3.1 s | 100%; 0.79 s |
| `drawn` with 150 turbines, seeds 201 to 240: `high` fresh | 97.4% | 98.7% |
| The same: `high` nominal and complete; others fresh | 96.2%; 98.4% | 97.4%; 99.1% |

The best of those draws gained 24 points of `high` freshness, and the worst lost 3.

### The idea

A saturated link delivers at one constant rate, period after period. A delay step or a loss burst touches at most two of four consecutive
periods, and jitter rarely gives four that agree. Windows of 0.4 to 16 s are tested at every acknowledgement, so a queue that grows by 1%
is found without a baseline that could learn it. Loss without a visible queue is ambiguous in principle, so it is tested by experiment.

### What failed

| Attempt | Symptom | Fix, and its gain by itself |
| --- | --- | --- |
| A probe passes if its delay's slope is within one standard error | Half of the good probes failed: recovery took 9.5 s | Judge against the probe's own excess, with packets of one size: 6.6 s. |
| The rate of the whole window | Its first part precedes the fade: 771 kbps on a link of 712 | Leave that part out; with no thin samples, detection p90 went from 3.3 to 1.3 s. |
| Growth against the jitter measured so far | Jitter that has just begun is not in that measure: 5% false fades | Also against the scatter within the window: 0 of 120. A ratio of 8 cost fades under jitter 0.4 points more than 6. |
| Rising loss judged in a window | Probes cleared the window, the overflow was learned as random loss, and the estimate ran up to the ceiling | A cumulative sum across probes, and probes that count their loss: stale 6.2% became 1.9% behind shallow queues. |
| Verify at the rate measured since the loss began | That included time before the fade, so the loss went on and was taken for random | Measure the second half and the packets in flight, and stay 10% below: 2.5% became 1.5%. |
| Refine a fade's rate by each new finding | The least of many noisy values: 94 kbps on a link of 182 | Move it only as far as received and sent bytes prove. |
| Pause for at most the last queue seen plus 200 ms | A deep queue kept 1.2 s standing | Extend the pause while delayed packets keep arriving. |
| Any loss fails a probe | One burst cost 2.6 s of recovery | Count runs against those that an overflow would cause. |
| Probes every 2 s instead of 2.6; a looser pass mark; a stricter lower bound while draining | No gain | Dropped. |

### What remains

With 600 ms each way no retransmission fits the 2 s limit, and copies of first transmissions get only spare capacity. On real processes,
`backup-link` with 300 turbines kept the estimate at 123 to 126 of 128 kbps, after 2 s at 155, but `high` was fresh for only 98.1% of the run. For a
decimated lane, sending every block twice at a longer interval would by calculation be both cheaper and fresher. The allocator would have to choose that.

## The first seconds of a fade

`storm-fade` had `high` stale later than 3 s after a step on 55 of 96 seeds. I traced every packet of such moments in the
model site of `internal/gateway`, with the demand of a storm. It is harsher than the whole system, and 100 times cheaper with
150 devices of four times the size. The drawn links have the distributions of `drawn`. Tuning used seeds from 300 on.

| Cause | How it showed |
| --- | --- |
| The tail of the step from 700 to 400 kbps | The proof of a fade took 1.1 to 1.35 s, in which the other lanes overflowed the queue. Then every repair of `high` had two copies, which went before its backlog. |
| A long burst, or a second one | Seven lost packets become 21 with their copies, which is 0.6 s of the link. Copies were 50 to 90 ms apart, because the burst time had been learned at a higher packet rate. |
| An interval without time for a repair | Above a repair time of 1.5 s the allocator gave up and went to 0.7 or 0.8 s, although 0.4 s would have been in time. |
| A standing queue | An estimate of 399 kbps on 400 kept 90 ms queued. |

Copies were meant to yield to `high` once it had waited 150 ms. Since late encoding it waits at the devices, so that rule
had never applied. Probes and the allocator's margin caused none of the moments that I traced.

| Change, by itself, 48 seeds | Seeds with a late stale moment | `high` stale, % |
| --- | --- | --- |
| None | 46 | 0.69 |
| Deadlines and precedence from the wait at the devices | 45 | 0.49 |
| Hold the other classes from the first rise of the delay | 35 | 0.33 |
| Resume `high` after only the queue that was measured (dropped) | 39 | 0.64 |

| Added in order, 96 seeds | | | Others stale, % |
| --- | --- | --- | --- |
| Those three | 71 | 0.34 | 0.85 |
| An interval down to a sixth of the limit | 71 | 0.33 | 0.91 |
| Drain a standing queue after each probe | 69 | 0.34 | 0.80 |
| Burst time also in packets | 53 | 0.34 | 0.78 |
| Time for a repair's last copy | 42 | 0.31 | 0.69 |
| The payload rate leaves room for those copies | 46 | 0.28 | 0.20 |

The standard error of a count is 5. A hold costs nothing of the proof, which rests on packets that are in flight by then.
With twice the threshold most of its gain was gone (0.37% against 0.26%), and lower thresholds gained nothing. The onset of 300 ms
of jitter holds the other lanes for about a second, and widens nothing.

Also without a gain, on 160 seeds: holding while acknowledgements are missing, fewer copies past the deadline, and reserved
copies of late first transmissions. Resuming `high` early was worse behind deep queues (1.37% against 1.22% on 320 draws).

What did help is time. In a fade `high`'s interval is a tenth of the limit shorter, if the link can carry that:

| Reserve, 128 seeds and 240 draws | Seeds with a late stale moment | `high` stale, % | Draws that stay fresh | Others decimated in the draws, % |
| --- | --- | --- | --- | --- |
| None | 50 | 0.19 | 135 | 18.7 |
| **200 ms** | 39 | 0.11 | 142 | 19.2 |
| 400 ms | 42 | 0.12 | 138 | 19.6 |

In the whole system, which meanwhile also gained a better codec and allocator:

| `storm-fade`, 600 turbines | Seeds with a late stale moment | `high` stale, % | Worst lag |
| --- | --- | --- | --- |
| Before, seeds 301 to 332 | 19 of 32 | 0.17 | 3.4 s |
| With the hold and the rest, the same seeds | 17 of 32 | 0.09 | not noted |
| With the reserve too, seeds 501 to 556 | 7 of 56 | 0.03 | 2.5 s |

The link gained four named constants and lost one, and the allocator gained two.

### Fades that lasted

The worst draws showed faults that no benchmark had. Each row is that change alone, unless it says otherwise.

| Fault | Fix | Gain |
| --- | --- | --- |
| A full queue admits small packets, so most collapses looked like a black hole. Blocks were sliced, and a few runs kept a small MTU. | A loss behind a queue is no evidence. | With the next row, `backup-link`'s worst lag fell from 5.2 to 4.2 s; that row alone gave 5.0 s. |
| A refinement counted bytes whose loss another path had not reported: 133 kbps on 128. | It counts received bytes. | `overload` late on 1 of 32 seeds, against 10. |
| Verifying ended after 10 s without a verdict. The overflow resumed and was learned as random loss, up to 84%. | It decides with the packets that it has. | 185 of 320 draws fresh, against 178. |
| A burst in a probe looked like an overflow, and two in a row failed it. | Loss is random while the probe's queue is under half of what the fade showed the link to hold. | Nominal bounds return within 9 s on 16 seeds, against 14 s. Staleness is unchanged. |
| The estimate never fell below 32 kbps, so a small site overflowed a slower link for good. | The floor is 14 kbps. | 8 turbines, a minute on 20 kbps: `high` fresh for 100% of the run, against 88 to 95%. On 15 kbps, 95 to 98% against 44%. |
| Repairs went to a dead primary for another 120 ms, and lost a round. | They take another replica once an acknowledgement is overdue. | A twin killed at 150 kbps: 0.08% stale, against 0.14%. |

Calling every persistent loss above half a collapse, whatever loss was learned, broke the detection of a real black hole, and
was dropped. A probe can still pass by chance under 300 ms of jitter behind a shallow queue.

On real processes the estimate fell by 6 to 12 kbps after a twin's death, and never in virtual time, which does not count
handshakes. Both gateways repeated a first flight every 0.8 s, past the pacer. They are now charged, and three times rarer while
another replica serves.

### What is out of reach

**One late seed in 96.** The step to 400 kbps is invisible for 0.65 s, and has then queued 0.5 s. The hold and the drain end
1.5 s after it, and `high`, which is half of the new rate, has cleared its backlog by 2.2 s. A block that is lost until then is
repaired 1.15 s later, so after the 3 s, and at 5% loss one of those 20 blocks often is. Away from steps, a repair and two copies
within ten packets are all lost 3 times in 1,000, and 40 s hold 18 bursts. Only a copy of every block would remove both, and
400 kbps cannot carry `high` twice with the others live.

**A widened value 2 s after a drop from 4,000 to 260 kbps.** The drop is proved after 0.9 s. What is sent then is behind 0.6 s of
queue and 0.3 s of delay, and arrives at 1.8 s. But the queue has dropped most of 0.9 s of `high`, whose repair takes up to 0.8 s and goes
first, and a lane's own lost frames must precede its next. So 2 s would cost `high` its freshness. Rows are not encoded during a
hold, which took the model from 4.2 to 3.7 s. The whole system gives 2.2 to 3.1 s (seeds 501 to 504), against 2.4 to 3.7 s (301 to 304).

**`backup-link`.** The switch is invisible for 1.3 s. By calculation `high` loses 35 kB of one-row frames, which take 2.2 s at 128 kbps. It is
fresh 5.1 to 5.5 s after the switch, against 5.5 to 6.5 s. The first widened value comes after 5 s instead of 10 to 12, and the other lanes are
fresh for at least 99.4% of the first 70 s, against 95.2% of the first 80. Afterwards a repair takes 2.2 s, so a loss without a copy is stale.

**Left alone.** With a corrupted predictor every 1.5 s among 120 turbines on 70 kbps and 3% loss, the other lanes are fresh for only 75 to 79% of
the time; without the corruptions, for over 99%. Refused blocks are sent again, which the loss rate does not show. Subtracting the measured
retransmissions from the payload rate gave 76 to 84% and cost `high` its precision, and was not committed.
