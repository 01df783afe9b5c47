# Recovering the record after a storm

## The problem

Every row that was sent widened is sent again as backfill. On a slow link that took minutes after a storm of 40 s, backfill cost
about 1.3 times what its rows cost live, and on a link without room history fell behind with no figure to say so. The targets, for
600 trained turbines: history complete within 450 s of the storm's end on 300 kbps and 100 s on 500, at 0.9 of the live cost.

All data is simulated, and all runs are in virtual time unless stated:

    twinsync simulate --workload storm-recovery --link-kbps 300 --seed 2031 --training-seed 101 --training-workload storm --skip-history

The leader is killed at the peak. Times are `backfill_end_s` less 90 s, when the storm ends at the last turbine. A scratch build
switched the changes, loaded one stored model, and ended each run once history was complete. Seed 1 was used for tuning.

## Result

| Seeds 2031, 2032, 2033 | Before | After | Target |
| --- | --- | --- | --- |
| 300 kbps, s | 771, 721, third not finished | 393, 382, 389 | 450, met |
| 500 kbps, s | 136, 135, 136 | 106, 106, 106 | 100, missed |
| Backfill on 500 kbps, bits per reading | 2.06, 2.09, 2.09 | 1.90, 1.91, 1.91 | |
| Against about 1.52 for those seconds live | 1.37 | 1.25 | 0.9, missed |

"Before" is the same build with the warm-up and short frames; its runs on 300 kbps include the stall described below.
The live cost is `eval`'s for `normal` and `low` from 49 to 87 s, which is only roughly the same rows.
On 300 kbps the backlog includes rows that were widened while the site started. These runs precede the last two fixes below.

## Each change alone

Seed 1, 600 turbines on 500 kbps, and 150 on 75, where the start leaves a larger backlog.

| Variant | 500 kbps, s | 75 kbps, s |
| --- | --- | --- |
| No warm-up in backfill | 126 | over 810 |
| That, and `normal` and `low` every **4 s** instead of 2, with `high` at its longest interval | 110 | 721 |
| Every 6 s | 107 | 668 |
| At their longest interval | 106 | 710 |

The adaptive warm-up prepares a live lane for an unknown storm. Skipping it in backfill saves 8 to 9% of the bytes. With the earlier
allocator and 150 turbines on 125 kbps, that alone took recovery from 164 to 152 s.

I expected the short frames and copies of `high` to be the waste. Lengthening only those made that run slower, 181 s, probably because
`high` is then confirmed later and frames of 2 s can refer to less of it. The gain is in the other lanes. I kept 4 s: longer frames
gain up to 7% more, but hold more rows when the next front arrives. Backfill frames of 3,000 bytes instead of 1,000 saved 0.1%.

Long frames apply only if the link cannot carry `backfill_speed` times the live demand. On 4 Mbps, `long-outage --duration 240s` still
took the p99 of `high` only from 430 to 440 ms. Leases are decided without backfill, so it revokes none.

Three faults showed in these runs:

- Credit that was granted before a storm was spent during it. The frames waited at the gateway for 30 s and were given up, up to
  2 MB of wasted encoding. Degradation now revokes credit.
- A run on real processes, 30 turbines on 36 kbps, ended with 40 s in which all remaining frames were in flight. Nothing counted as
  pending, so live frames turned short and the forecast said that there was no progress. Samples now count until they are saved.
- A run on 300 kbps stalled for 90 s, ten minutes after its first backfill. That fits shore forgetting idle segments which devices
  then continued. A device now closes a backfill segment after five idle minutes. I did not repeat that run.

## What was not built

**Referring to `high`.** In `eval` the storm's rows cost 1.66 bits in a long backfill segment, against 1.52 live, so a reference would
save about 9%. But `high` was saved live long before, and neither end has its decoded values at hand. The device would have to keep
them, and every replica would have to decode stored spans while it applies the log, with the same result during retention, repair and
a rejoin. That would probably meet the 100 s, but not the 0.9.

**Refining the widened samples.** A refinement cannot save more than the bits that the widened frames took. On seed 1:

| Level | Share of the widened samples on 500 kbps | Bits per reading, live | Share on 75 kbps | Bits |
| --- | --- | --- | --- | --- |
| 1 | 9% | 1.00 | 14% | 0.32 |
| 2 | 34% | 1.14 | 13% | 0.30 |
| 3 | 23% | 0.77 | 11% | 0.42 |
| 4 | 34% | 0.19 | 61% | 0.19 |
| All, against their backfill | | 0.72 of 1.91: 38% | | 0.25 of 1.45: 17% |

These are ceilings, which no real code reaches. The gain is smallest on the slow links that need it most, and refinement has the same
need for stored spans as the reference. Only both together could approach 0.9, and only on the faster link.

**Widening fewer lanes further.** The allocator doubles all similar lanes in turn, so on 500 kbps every `normal` and `low` row of the
storm is owed, although about half would have fitted at nominal bounds. Taking some lanes to `max_bound` and leaving the rest nominal
might halve the backlog without any change of format. It makes live precision uneven, and was not measured.

## The sustained link rate

`eval` balances the backfill that each 10 s of shortage owes against the spare capacity of the rest. I checked it on 150 turbines
in `storm --duration 900s`, which has a storm every 180 s, with seed 2031.

| Link, kbps | 88 | 96 | 104 | 112 | 120 | 126 |
| --- | --- | --- | --- | --- | --- | --- |
| Growth of the backlog per storm, thousand rows | 56 | 37 | 26 | 13 | 1 | 0 |

The true rate is about 121. My first model took a few lanes to `max_bound`, and gave 96. With all lanes doubled in turn it gives 111.
I did not fit a constant to the last 9%, which is probably the allocator's margins and the segments' keyframes. The manual states it.

## The forecast

The gateway makes it, because shore sees a spool's fill only in steps of 10 points. It counts samples, not rows: a device's rows are
those of its fullest lane, which stay constant while another lane is sent. Differences are taken per connection, so a takeover is
no progress. On 500 kbps the forecast at 105 s was 201 s, and history was complete at 200 s. On 75 kbps, where it was complete at
811 s, forecasts made from 172 to 712 s gave 735 to 795 s. The forecast of a loss has only a unit test.
