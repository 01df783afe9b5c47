# Independent audit

*Independent* means that a model which wrote none of the audited code did the work. The first audit listed the five
guarantees and the other promises of `docs/`, and checked them with its own writer and readers, without
`internal/lab/check`. All data is simulated.

## Method

Eight virtual machines with an MTU of 1,500: three twins (4 cores each), two gateways (2), two device hosts (4),
and one (8) for the readers and the link emulator at 4 Mbps, 300 ms and 1% loss. Exited nodes restarted after 1 s.

- **Writer.** 300 devices of 40 channels at 10 Hz. A reading is a pure function of device, channel and time.
  Every tenth device is 30 times noisier. The channels include NaN, infinities, 1e308, subnormals, a counter that
  rolls over, one-sample alarms and irregular sampling. Half of the devices give true timestamps, a quarter use the
  device's timeline and a quarter their host's wall clock. One is `twinsync device` on standard input. The writer
  records what it wrote and what was reported saved, on a disk that the faults spare.
- **Readers.** About 330 JSON requests a second over TLS, rotating over the replicas on a fixed schedule, so that
  requests wait at paused and isolated ones. Two subscriptions to 25 devices and two condition watches on all; one
  of each pair changes its replica every 700 ms. From run B on, also the Go client's packed subscription to everything.
- **Afterwards**, all of history is read from each replica and compared with the record.

| Run | Commit | Faults |
| --- | --- | --- |
| A, 10 minutes | 06d2345 | Mostly one at a time. Power loss, which drops unsynced writes, of one, two and three twins and of each device host; five partitions, two of them one-way; a paused leader, gateway and device host; disks at 60 operations a second; a full disk on a twin and on a device host; a rolling restart; a wiped, a rolled-back and a replaced twin; a killed gateway; link cuts; a fade to 150 kbps with burst loss, duplication and reordering; clocks stepped by +10 years, -1 hour and -1 day, with restarts; a revocation and a bound change by reload. |
| B, 7 minutes | cfd7b07 | Overlapping. Disks at 15 operations a second; during a link cut, a full device disk and then its power loss, and a device start with a wrong clock; clock steps of 3 to 30 s; during the fade, power loss of all twins, a killed gateway and power loss of a device host; during a cut, a wiped twin and power loss of both gateways; a second claimant; wiped and rolled-back devices; a rollback of one twin while another is isolated; all twins paused for 12 s. |

A third run of 3 minutes, at bdbea32 with the state hash, had only the fade and a rolling restart. It found no violation
in 19.9 million live values and 69 million history samples, and no divergence. `high` lagged by at most 4.4 s at
150 kbps and 1.4 s afterwards.

## Verdicts

| Promise | Checked, in A + B | Verdict |
| --- | --- | --- |
| P1: within the bound, stale values too; exact integers; NaN is a sensor fault | 22.5 + 30.5 million live values | Holds. |
| P2: flagged stale at the limit | 22.5 + 14.1 million values, of which 0.9 + 1.9 million were stale | Holds. |
| P2: `high` under 2 s while the link is up | Every 100 ms, the worst of 300 devices | At most 1.2 s through any fault of one twin or gateway, and 0.6 s through the rolling restart. Exceeded in a deep fade and on slow disks. |
| Age is never underestimated | The same values | Holds. The smallest margin was 305 ms. |
| P3: saved readings survive | 1,787,726 + 1,111,545 rows reported saved | None missing in A. In B, 347 rows, all with a repeated timestamp. |
| A power loss costs a device at most a second | 4 power losses of 150 devices each | Holds. |
| A full spool is reported and shows as a gap | 14,611 rows refused by a full disk during a cut | Each write returned the warning. Exactly those rows are `lost` gaps, also after the power loss. With the link up, none was lost. |
| P4: as-of never moves back | 168,751 + 117,767 replies, each against the newest as-of that *any* reader held before the request; all subscriptions | Holds. |
| P5: announced first, never past `max_bound` | 467,000 widened values; 6,028 announcements | Holds; see the tightened bound below. |
| History is complete at nominal bounds, and equal on all replicas | 197 + 127 million samples | Holds, also on wiped, rolled-back and replaced twins, except for repeated timestamps. |
| Resumed subscriptions lose and repeat nothing | 1.25 million rows, compared between the two subscribers | Holds. |
| Conditions are right, with no gap or duplicate | 151,638 events; 68,502 truths against the readings; 5,538 crossings | Holds. Both watchers got equal sequences for all 300 devices. Another 176 crossings happened while stale. |
| A guard is never straddled | The same events, through widening and restarts | Holds. |
| Recovery | | `high` was fresh within 3 s of the link's return, and 2.2 s of three twins' start (about 4 s during the fade). A wiped or rolled-back twin served again in 2.5 s. |
| Revocation, reload, second claimant | One each | The revoked device was refused, and backfilled everything with a new credential. The new bound was announced. No value of the claimant appeared. |

Not audited: leases, aggregates, windows, retention, backup, several sites, Modbus and MQTT sources, the
dashboard, outages over 30 s, and the systemd units, because the machines had no systemd.

## Findings

1. **Two readings with one timestamp leave one in history.** A step of -6.1 s made the 38 devices that use their
   wall clock repeat timestamps. The first readings had been refused as future and went to history. The second ones
   became live and were reported saved, but history kept the first. The 200 logged samples that disagreed with their
   row were each within the bound of the other reading with that timestamp. History cannot hold both, which is
   now a stated limit, but it now prefers the one that was live.
2. **A deep fade makes `high` stale.** Steps to 400 and 150 kbps, from a demand of 600, gave lags of up to 3.0 s.
   At 150 kbps, a killed gateway followed by a device host's power loss kept most of `high` stale for the remaining
   10 s of the fade, and 13 devices for 8 s more. Every such value was flagged. Not fixed.
3. **With all three disks at 15 operations a second**, `high` lagged by up to 2.8 s. At 60 it was 0.8 s.
4. **After a bound is tightened by reload**, the last value keeps its old bound until the next sample, and so can
   exceed the new `max_bound`. The value is right; the audit's check was wrong. Now documented.
5. **`twinsync status` showed "0 in the future"** while 75 devices had wrong clocks, because devices refuse such
   timestamps themselves. It now prints their count.

One device wrote nothing for 78 s of run B: the fault script restarted it while the old process held the spool's lock.

## The repeat after the last fixes

A second independent audit repeated both fault schedules once, with the same machines
and checks. Run A had no replaced twin. For run B the writer also recorded every pair of rows with one timestamp.
0b1a8bd, which lets a gateway batch `high` rows, landed after both builds and is not audited.

| | A, 8 minutes, b9ed47b | B, 6 minutes, ed4e590 |
| --- | --- | --- |
| Live values; outside their bound | 43.0 million; 0 | 26.2 million; 0 |
| Of those, checked for age and the stale flag; wrong | 18.7 million; 0 | 12.5 million; 0 |
| Smallest age margin | 271 ms | 268 ms |
| Replies; as-of moved back | 142,074; 0 | 107,809; 0 |
| Condition events; devices whose two watchers differ | 77,602; 0 | 50,326; 0 |
| Rows reported saved; missing | 1,467,229; 0 | 966,583; **530** |
| Rows in `lost` gaps, from a full disk during a cut | 0 | 13,536, as many as the devices reported |
| History samples on three replicas; disagreeing with their row | 162 million; 0 | 112 million; **369** |
| Devices whose history differs between replicas | 0 | 0 |

- **A repeated timestamp again left one reading, this time the other.** The step of -6.1 s gave 530 pairs of rows one timestamp, on 38
  devices. In every pair and lane, history now has the second row, which was live, at nominal bounds. The 530 missing
  rows are exactly the first ones, whose writes had returned `ErrTimestampFuture`. They still count as saved, which is
  the stated limit. No saved row is missing for another reason.
- **History merges per stream, so a row can mix the two readings.** In 123 pairs only the refused row had a sample of
  the irregular channel, and history keeps it. On three replicas, that equals the 369 samples above. The 200 that
  were logged are each within the bound of the refused reading, which has that timestamp.
- **The lag in a deep fade and on slow disks remains.** In A, `high` lagged by up to 2.2 s at 150 kbps, and by at most 1.5 s through a fault of one
  twin or gateway at the full rate, against 1.2 s before. In B, the fade with a killed gateway and a device host's power loss
  kept some of `high` stale for 16 s, until 5 s after the fade. Disks at 15 operations a second gave 2.9 s.
- **The README and the guarantees promised more than was measured:** 2 s whenever the link is up, "full precision" for
  backfill at nominal bounds, and a minimum link rate without its 99.9% and its single seed. c7ebb71 corrects them.
  The demo on two cores was not checked.

Repeated timestamps have since been fixed; see [repeated-timestamps.md](../decisions/repeated-timestamps.md). The next section audits that fix.

## The repeat after the fix for repeated timestamps

A third independent audit checked 9f17b60 on the same machines, once per run. Later commits
are not audited. It first made the checks stricter:

- Each reading needs its own right sample, and a timestamp may not have more samples than readings.
- Replicas are compared by a hash of every sample. Before, only their sets of rows were compared.
- 48 concurrent callers on three Go clients read eight streams, about 2,800 times a second. Each reply is checked against
  the newest as-of that any reader held before the call. One call in 100 names an absent stream or times out at once.

Run B was whole. Run A was shortened to 4 minutes. It kept the twins' power losses, the partitions, the paused
leaders, the twin's full disk, the gateway faults, the fade and the clock steps. It gained 14 s with all twins' clocks
ten years ahead, and 15 s of 450 concurrent large reads. The upgrade ran on loopback: from 8f2e068, under the same load,
in the documented order, with the devices restarted during link cuts and 27,011 unsaved rows in their old spools.

| | A, shortened | B | Upgrade |
| --- | --- | --- | --- |
| Live values; outside their bound | 31.2 million; 0 | 25.9 million; 0 | 8.0 million; 0 |
| Of those, checked for age and the stale flag; wrong | 17.6 million; 0 | 12.7 million; 0 | 4.1 million; 0 |
| JSON replies; Go point reads; as-of moved back | 73,057; 654,702; 0 | 103,553; 791,117; 0 | 33,512; 357,803; 0 |
| Rows reported saved; missing | 797,454; 0 | 943,887; 0 | 319,902; 0, nor any other written row |
| Pairs of rows with one timestamp; both kept | 0 | 335; 335 | 0 |
| Rows in `lost` gaps | 0 | 13,000, as many as the devices reported | 0 |
| History samples on three replicas; wrong or surplus | 87 million; 0 | 109 million; 0 | 38 million; 0 |
| Devices whose history differs between replicas | 0 | 0 | 0 |
| Condition events; devices whose two watchers differ | 45,236; 0 | 47,184; **37** | 16,820; 0 |

- **Upgrading devices before twins gives wrong answers.** The changelog forbids that order, but says that the readings only
  wait in the spool. 150 new devices ran for 15 s against released twins, which were then upgraded one at a time. Once
  the first was new, as-of moved back by 16 s, in 77,561 JSON values and 27,694 point reads. In the end the replicas held different
  samples, each within its bound, for all 150 devices. One replica could not read one device's 676 saved rows ("stored
  history is damaged"), also after a restart. The other two had every saved row. The likely cause is that the new
  segment header reaches the log, where an old replica rejects it and a new one accepts it.
- **Repeated timestamps are fixed.**
- **The lag in a deep fade is smaller.** In B, the fade with a killed gateway and a device host's power loss kept some of `high` stale for
  11.3 s instead of 16, until 1 s after the fade. That host wrote nothing for 5 s of it. In A, `high` lagged by up to 2.2 s at 150 kbps
  as before, 2.4 s with a paused leader at 400 kbps, and 1.6 s through a fault of one twin or gateway at the full rate.
- **`high` was not shed before the others, but it looked so.** One decision shed 275 `high` lanes, effective at 119.2 s, and
  all `normal` and `low` lanes of the surviving host, from 118.8 s. An announcement travels in its lane, so that of
  `high` was saved 10.7 s before theirs, and the other host's 150 devices never announced it for those lanes.
- **The lag on slow disks remains:** 3.0 s with all disks at 15 operations a second.
- **Clocks and admission.** With all twins ten years ahead and one of them restarted, no stream's lag exceeded its limit. Of 1,547 large
  reads, 624 got "this node is busy" and the others a reply, whose values were whole and right. `high` lagged by at most 1.0 s meanwhile.
- **37 devices' event sequences differed.** No event was wrong or repeated, and no checked crossing lacked one. The subscribers got
  two more snapshots in that run. The sequences were not saved; [the next section](#why-two-watchers-differed) reproduces such differences.

Not audited: isolation between sites, and clocks that stay wrong for the 5 minutes after which cluster time may step.

bb29fdb fixes the upgrade; [repeated-timestamps.md](../decisions/repeated-timestamps.md#an-upgrade-in-the-wrong-order) has the design. The audit's
script then ran again, not independently, with devices first, and with gateways and devices first. Neither run had a violation or a difference between replicas.

## Why two watchers differed

`TestWatchersAgreeOutsideAnnouncedGaps` runs real processes on loopback: 90 devices, two conditions, a watcher on each replica and one
that changes its replica every 700 ms. Its faults are a killed, a wiped and an isolated twin, a fade, a clock step, all twins killed for
1 and for 11 s, and all paused for 12 s as in run B. It saves every message, and compares events and evaluator state wherever two watchers
have a message at one log index. Three runs of each version had about 56,000 events each:

| | 4ca00d3 | Fixed |
| --- | --- | --- |
| Differences outside `missed` ranges; snapshots without the exact range | 0; 0 | 0; 0 |
| Gaps of the changing watcher, per condition | 2, 2, 2 | 0, 0, 0 |
| Gaps of the three others together | 8, 8, 8 | 2, 2, 2 |

**The pause of 12 s gave every watcher a snapshot, although no replica had lost anything.** The ring aged by cluster time, so the first
entry after the pause evicted every cursor. That accounts for one more snapshot per subscriber in run B. In two runs of three, two watchers
got theirs at different log positions, and in one of these the snapshots held different samples of all 90 devices. The two gaps that remain
are legitimate and announced: the watcher that stays on the wiped twin misses 1.2 to 1.3 s, and the one on the isolated twin 12 s.

Reading the code found five more faults, which these runs did not trigger. The first four were silent. Each now has a test.

| Fault | Fix |
| --- | --- |
| Samples in the entry that changed their device's channel list gave no event, so an excursion was lost. | The replacement takes effect in log order. |
| When shedding ended without a new sample, a running watch stayed `STALE`, while a new watch and `EvaluateCondition` gave the held value's result. | The entry restates the lane's values. |
| The same after a changed channel list. | Streams keep their state by name. |
| A running watch turned stale 1 ms before a snapshot did. | One rule for both. |
| A twin that had just restarted answered `missed` for a cursor that its peers held, and any twin did so after a changed channel list. | The Go client first tries the other nodes. The ring keeps replaced devices. |

The invariant behind the middle three is now tested after each of 400 random steps: a watch's state equals a snapshot's. Run B had shedding and a wiped
twin as well as the pause, and without its sequences I cannot say how many of the 37 each caused.

A forwarding node could try the other replicas too. I built that and removed it before committing: with one replica paused, the search outlasts
a client's 300 ms timeout and would start over for ever.

## The audit of 56d11d0

This independent audit had new tools on `device`, `client` and plain HTTP, and ran four plans once each.
Eleven virtual machines (34 cores, MTU 1,500) held four twins and two sites: 300 devices behind two gateways, and 60 behind one.
A device had 80 channels at 10 Hz, and each site its own emulated link. Every tenth device wrote backward, repeated and future timestamps.

Readers made 200 JSON reads a second in rotation, a fifth of them across both sites, and 600 Go point reads. They also read aggregates, windows
and history pages, each page from another node, and requested leases. One subscription and three conditions each had a steady reader and one
that changed its node every 700 ms. All of that was saved, with log positions, and checked afterwards. The feed of all streams, and the final
history of all but two devices, were too large to fetch. They were checked on the machines, and history was saved as a verdict per row and a hash.

| Plan | Faults |
| --- | --- |
| Shore, 225 s | Power loss of one, two and three twins, the last in a fade; three partitions, one of them one-way; one twin paused, and all for 12 s; a wiped and a rolled-back twin; disks at 60 and 15 operations a second. |
| Site, 190 s | A killed and a paused gateway; power loss and pause of a device host; a fade to 150 kbps with burst loss, with a killed gateway and a twin's power loss; power loss of devices and both gateways during a cut; a twin wiped during backfill; a one-way cut. |
| Fleet, 276 s | One link down for 90 s; 72 concurrent large reads of that site; a twin added, another drained and stopped, and a third's power loss. |
| Upgrade, 165 s | From 4ca00d3 with its data and its Go client, in the documented order. A cut, backfill and a fade while the twins differed; devices upgraded with unsaved rows; then power loss of all twins. |

| Checked; violations | Shore | Site | Fleet | Upgrade |
| --- | --- | --- | --- | --- |
| P1: live values, millions | 58.0; 0 | 46.7; 0 | 56.4; 0 | 38.7; 0 |
| P2: ages and stale flags, millions | 3.1; 0 | 2.6; 0 | 3.2; 0 | 2.1; **46** |
| P3: saved rows, each on three replicas | 812,351; 0 | 663,580; 0 | 995,902; 0 | 580,288; 0 |
| P3: saved samples, read in pages during the faults | 132,925; 0 | 112,794; 0 | 161,055; 0 | 98,223; 0 |
| P4: values, against what any reader held | 274,639; 0 | 273,689; 0 | 381,131; 0 | 230,415; 0 |
| P5: widened values, millions | 1.4; 0 | 9.2; 0 | none | 5.5; 0 |
| Announcements, on each replica and in the feed | 1,633; 0 | 2,779; 0 | 143; 0 | 3,096; 0 |
| History samples, right and equal on three replicas, millions | 192; 0 | 159; 0 | 236; 0 | 141; 0 |
| Pairs of rows with one timestamp | 4,635; 0 | 3,472; 0 | 5,329; 0 | 3,099; 0 |
| Condition events, right and equal for both watchers | 54,576; 0 | 54,594; 0 | 47,441; 0 | 41,778; 0 |
| Samples and announcements, equal for both subscribers | 261,149; 0 | 221,437; 0 | 290,519; 0 | 183,711; 0 |
| Windows | 514,728; 0 | 831,639; 0 | 516,340; 0 | 813,703; 0 |
| Aggregates | 441; 0 | 465; 0 | 671; 0 | 388; 0 |
| Leases | 75; **1** | 42; 0 | 75; 0 | 32; 0 |

No guard was straddled. No reader got a second snapshot, so the watchers had no difference to explain.
Each of 14 corruptions of one saved reply, such as a shifted value, an older as-of time or a dropped event, made the checker fail.

| Lag of `high`, ms | The site under load | The other site |
| --- | --- | --- |
| p99 before the outage of 90 s | 490 | 365 |
| p99 during its backfill, which took 20 s | 475 | 365 |
| p99 under the large reads | 495 | 380; its point reads' p99 rose from 21 to 58 |
| Maximum while twins were added and drained | 1,105 | 980 |

The machines' clocks differ by tens of milliseconds and their speeds vary, so compare within a column. Predictors were corrupted
on purpose every few seconds, and maxima of 1.1 s also occur with no other fault.

- **A paused twin lets a future timestamp through.** 0.3 s after a twin resumed from a pause of 6 s, one device accepted two rows stamped
  6 s ahead, and then refused the next 6 s of right rows as backward. Its `high` lag reached 6.5 s; history is whole. The likely cause is that the gateway
  takes the uncertainty of cluster time from the round trip of that twin's late acknowledgement. Not fixed in 56d11d0.
- **A lease was listed as active for 0.9 s after its expiry**, with all disks at 15 operations a second. `high` then lagged by up to 3.1 s, as before on such disks.
- **A gateway killed at 150 kbps now costs a lag of 2.0 s.** A rehearsal on one machine gave 8.9 s before f69aa5f and 3.3 s after it.
  The step to that rate gave 2.6 s, and a twin's power loss in the fade 2.9 s.
- **Gateways that restart during a cut** need a new handshake: `high` was fresh about 4 s after the link's return, against about 1 s after the plain outage.
- **The 46 stale flags** had an age of exactly 2 s, a fault of the released code (below). 44 came while released twins still ran, and two later from the released client.

Rehearsals of the same plans on one machine found these first:

| Finding | Outcome |
| --- | --- |
| A window's completeness ignored the end of a longer gap: it was 1 with 4 of 20 readings. | Fixed in f5b16f9. |
| An age was rounded up to the limit, but the value was not flagged stale. | Fixed in b31db68. |
| Old and new twins therefore judge a sample at that age differently. In a fade during the upgrade, two watchers differed in 14 and in 10 of about 11,500 intervals of the log. | No truth was wrong. It ends with the last old twin. |
| With 30 devices at 30 kbps, leases were listed as active for 1.2 s after the first widening. | Not seen with 300 devices. |

`SkipRepeats` was checked on loopback at 04646db, in 366 runs of `twinsync device` that replayed equal and nearly equal rows. In half of them the
device was killed or stopped, and its spool sometimes truncated, deleted or rolled back, before a last complete replay. History held all 207,617 distinct readings.

Not audited: clock steps, `Write` and the device's own timeline, full disks and spools, changed channel lists, retention, backup, revocation,
OPC UA, Modbus, MQTT, Sparkplug, the dashboard, and the performance figures. These runs shed only `low` lanes, and caused no `missed` snapshot.

## Repeat at 8618277

The shore plan ran again on the same layout, followed by seven more pauses of one twin and 30 s more at 15 disk operations a second: 332 s.
The binary had two added log statements, which show when either fix applies. All 83 rules held, over 87.5 million live values,
1,196,717 saved rows on three replicas, and 118 leases.

- **The late lease expiry is gone (1df8a60).** The fix applied 16 times, five of them 0.5 to 1.0 s after the expiry. No lease was listed as expired early.
- **The future timestamp is gone (c08de85), but only a forced run exercised the fix.** All 2,251 future rows were refused, and no correct row.
  But in nine pauses no acknowledgement with a round trip above 2 s set cluster time, nor in 30 pauses on one machine with 30 devices.
  Eight more pauses there dropped the paused twin's packets and shortened the link's delay as it resumed. Then 36 acknowledgements with round trips
  of 3.5 to 4.0 s set cluster time, and the uncertainty stayed at or below 580 ms. All 79 applicable rules held, and no correct row was refused.
- **That fix refuses no correct timestamp while cluster time does not step.** The new upper bound is either the measured one or at least the previous one.
  It held for 24 million simulated acknowledgements with drift, queues and outages. A forward step can be masked by a downlink delay that grows by about as much:
  after a step of 2.1 s with a delay of 2 s, the upper bound was 1.4 s too low until a faster acknowledgement arrived. Rows would then go to history only.
- **It does not cover round trips below 1 ms**, where the uncertainty is truncated to 0 ms. At a simulated 0.3 ms, 7,115 of 7,311 late acknowledgements
  that set cluster time still raised the uncertainty; from 1 to 600 ms, none of 23,928.

## Repeat at c0e756c

The site plan ran once more on the same layout, after the change to when the gateway first widens. All 84 applicable rules held, over 43.0 million live values,
159 million history samples, 999 widenings and 42 leases. It shed 300 `low`, 300 `normal` and one `high` lane, and resumed all; at 56d11d0 it shed only 141 `low` lanes.
Maximum lag after the gateway's kill at 150 kbit/s was 2.7 s, against 2.0 s. One run of each does not show the cause. The other plans were not repeated at this commit.

## The audit of epochs, clocks, directives and decimation

This independent audit had a new writer on `device` and a recorder on `client` and plain HTTP.
The fixes below were written as part of it, so they had no independent review. All data is simulated.

A site was eight virtual machines with an MTU of 1,500: three twins, two gateways, two hosts of 150 devices, and one for the readers
and the link emulator (4 Mbps, 300 ms, 1% loss). A device had 40 channels at 10 Hz, and every tenth was 30 times noisier. A quarter used `Write`,
and an eighth stamped 0.2 to 1.9 s ahead. A reading is a pure function of device, channel and time, so replies were checked as they arrived:
a subscription to everything, 200 JSON reads a second over the three replicas, two watched conditions and an aggregate. The writer kept a ledger
outside the data directory, and finally compared each replica's history, windows and alarm journal with it. In the later runs the site
trained a new model every 12 s or more.

| Plan | Faults |
| --- | --- |
| Restore | One backup restored twice, a recovery from a replica 15 s behind, an empty start, and a backup taken during a refill and restored during a link cut. Changed units, names and bounds. Every 25th spool held 30 s. |
| Refill | An empty start, a restore and two recoveries, the last in a fade to 150 kbps, with two alarm rules on every device. |
| Clocks | Power loss of all twins, and a start with two clocks 60 s behind; all clocks behind before a power loss; a device's power loss during a cut, and a start 45 s ahead; a restore with all clocks 60 s behind. |
| Link | 76,800 guards in one burst, gateway kills, two leases on 6,900 streams, an MTU of 1,420, 1,000 and 576, and each gateway cut off from shore. |
| Fade | Steps down to 70 kbps with burst loss, a killed twin and gateway, and 150 devices restarted with new channel lists. Spools of 30 s. |
| Retention | A retention of 70 s, a cut of 85 s, and two wiped twins. |

A run checked 17 to 28 million live values and about 28 million history samples, the latter on each of three replicas. No run had a value outside
its bound, an underestimated age, an unannounced widening, a straddled guard, a wrong condition or aggregate, or a reading missing that a spool still held.

| Finding | Fix |
| --- | --- |
| A restore onto slow clocks moved as-of back by 13 s, in 26,035 values. | e4a74ff; see [epochs](../decisions/epochs.md). |
| A recovery from a deposed leader decoded frames against the wrong state (one simulation seed). | a78418e; see the same. |
| After a restore, a hole below the gap threshold inside a wide lost range had no gap, and longer gaps started 250 ms late: 13,494 samples. | 9218e74, de8766c |
| After a recovery at 150 kbps, 253 of 300 devices stayed stale for 32 s, until the fade had ended. Their rejected keyframes of `high` kept their `Register` waiting. | 82b45cb. In eight simulated fades the longest lag fell from 17 to 37 s to 15 to 19 s, of which 3 s are downtime. |
| After each restore, writes returned `ErrRefused` for about 5 s. | b9de02b |
| Evicted rows were reported as a damaged spool after a restart during a refill. | e4a74ff |
| `twinsync link set` had no flag for the MTU. | 9b466e1 |

The restore, clocks and fade plans were repeated at 82b45cb, and the link plan at 9557aff. The clocks plan had the expected stale flags (below) and no other live violation;
its comparison of history was cut short, and had passed at e4a74ff. The window rule failed in the restore and link repeats, because the extremes had been redefined to include the sample
that holds from before the window. With that definition it passed in the fade plan. The refill plan passed at 82b45cb, with each of the
excursions raised once. `high` was fresh 20 s after the recovery in the fade, and before the fade ended.

What remains:

- With all twin clocks behind at a restore, `Write` follows cluster time: history has 21 s of rows stamped 24 s early, and they are not marked. Keeping the
  device's timeline would make them right, but no `Write` device would then be live after such a start. I left that choice as it is.
  Such rows have since been [marked](../decisions/device-clock.md#cluster-time-that-the-device-knows-to-be-wrong).
- A device that starts with its wall clock 45 s ahead, and has right timestamps from elsewhere, is flagged stale; see [the device's clock](../decisions/device-clock.md).
- For a channel without an interval, a hole of up to 1.25 s in the middle of a lost range is no gap. Shore cannot tell it from sampling at 1 Hz.
  Frames have since [stated their skips](../decisions/pending-history.md#skips-that-are-not-decimation).
- A restored site is fresh about 7 s after its start, and a cut-off gateway costs a lag of 2.6 s.
- One fade had `high` above 2 s for 17 s after 150 devices restarted at 150 kbps. Later fades did not show it. But in the last refill run,
  82 devices had a `high` lag of up to 11 s just before the recovery, 10 s after one twin was killed at 150 kbps. I found the cause of neither; see [the choice of gateway](../decisions/gateway-choice.md#a-site-on-two-gateways).
- The horizon moves in steps of 10 minutes, and the one retention run that crossed a step lost its emulator's machine. What had expired was a `beyond_retention` gap, and no
  younger saved sample was missing. Deletion from disk, which waits an hour, was not audited, nor were several sites.

| Change to a check | Verdict |
| --- | --- |
| An empty history passes if any reading was destroyed | Weaker. 086cd8b allows it only with both a rollback and a destroyed device disk. |
| A rollback drops the announcement checks of earlier point reads | Weaker. In the simulation, 086cd8b checks each read against the log of the replica that served it. `bench` still drops them, and checks subscribers. |
| No saved marks with a destroyed disk and a rollback or lagging cluster time | Weaker. 086cd8b requires every row that was saved in the final epoch. |
| The last of several equal readings with one timestamp gives the age | Sound: that reading was written, and no client can tell the two apart. |
| Skipped readings are excused within 3 s of a keyframe or a device's interruption | Sound in kind, and stricter than excusing every fault. It is coarse, since one device excuses all. The fade plan checked events without it. |
| Time-weighted means and gap starts in the history, timestamp and upgrade tests | As strict: the expectations are still exact, and the upgrade test also refuses gaps. |

Ten seeds had failed with clock steps at 61ad328, and later commits draw other scenarios for them. 1,500 fresh seeds passed at ac174be. Another 3,400 found the deposed
leader, and a false warning in my first version of the as-of floor. At 82b45cb, 1,500 further seeds found failures that are **not explained yet**:

| Test | Seeds | Failure |
| --- | --- | --- |
| `TestAlarmsUnderRandomFaults`, 500 seeds | 950047, 950050, 950165, 950189, 950233, 951044 | An excursion raised no alarm. |
| The same, and `TestRandomFaults` | 951229, and 950232 | A subscriber missed readings that nothing flagged or excused. |

All eight scenarios wipe or roll back a device's disk, and seven also restore or recover the site. The checker may expect readings that were destroyed, but I did not confirm that.

## The audit of retention, spools, replaced twins and several sites

A fourth model, which wrote none of the audited code and none of the fixes below, extended the third model's writer and recorder.
All data is simulated. The first pass, of 44 runs, followed the code from 35d1448 while it changed. The second repeated the plans on the finished code.

### Method

A site was eight virtual machines of one or two cores with an MTU of 1,500, in the same roles as before, with 120 devices of 40 channels.
Four sites ran at once, each for 3 to 5 minutes. The fades are scaled to 120 devices: 60 kbps here is 150 kbps above.

| New check | How |
| --- | --- |
| Saved means readable | During the faults, each writer reads back its last 30 s. A row that was reported saved must be there at its nominal bound, and every hole must be a gap. |
| Watched conditions | Two watchers on different replicas. A truth must hold for every reading up to the next event, and must end when the stream turns stale. |
| Evaluated conditions | Six operators on float, integer, faulty and extreme channels. |
| Aggregates | Random member sets. Each statistic must meet the range of the readings between a read before and one after. |
| Windows | Recomputed by the definition in `docs/storage.md` from history's times and gaps and the true readings, for 7 s and for rollups of 600 s. |
| Alarms | A rule with an on delay, an off delay and a deadband, against a reference detector. The journal must be equal on all nodes. |
| Spools | The size of their files, the warning, `RowsLost`, and a gap for each missing row. |

In two runs the harness corrupted its own inputs and the replies, and 43 of its 47 rules failed. Of the other four, one failed in a real run (below).
Three test only for an error or a lost row, and were not seen to fail.

| Plan | Faults |
| --- | --- |
| Restore, refill, clocks, link, fade | As in the previous audit. |
| Power | Power loss of one twin, of all twins and of each device host, also in a fade with jitter; pauses; a two-way and a one-way partition. |
| Spool | Limits of 30 s by size and 20 s by retention through a cut of 55 s; a full disk during a cut and under decimation; truncated, corrupted and deleted files. |
| Replace | A dead twin returns under another host name, and its old disk starts too. A fourth twin is added, and the first is drained and removed. Cuts of 0.6 to 4 s. |
| Sites | Three sites with equal device names on five twins and one link. One site loses its quorum, one is recovered, and all are restored. |
| Ahead | A recovery from an isolated leader; all twins start an hour ahead; a restore with repaired clocks. |
| Step, behind | Three starts, or three restores, with all clocks 60 s behind. In the former a twin is paused across the repair while the others restart. |
| Empty | Five starts with empty disks. |
| Diverge | About 180 corrupted predictors, at rates at which frames share checksums, with 3% loss, reordering and duplication. |
| Alone, small | Three devices that know only one gateway, at 110 to 40 kbps. Eight devices at 20 kbps. |
| Random | Eleven drawn schedules of overlapping kills, pauses, wipes, restores, recoveries, clock steps, cuts, fades, MTUs and channel lists. |
| Retention | Eight devices for 85 minutes on one machine at 35d1448, with a retention of 15 minutes and a cut of 30. Also a build with periods of seconds, so that deletion happens under load. |

### Findings

| | Finding | Outcome |
| --- | --- | --- |
| 1 | **A watch hid a guarded crossing.** A rejected lane restarted within a second, so it never turned stale. 184 divergences hid 5 crossings. | Fixed in c9540c6. |
| 2 | **A false alarm.** An on delay of 1.5 s elapsed after 0.2 s of readings, because the last one was held across a device's restart. | Fixed in d334468. |
| 3 | **An excursion was raised twice**, after a recovery (2 cases) and when cluster time restarted behind (21). One alarm stayed active through 20 s of clear readings. | Fixed in 50541b4 and f36bc4d. |
| 4 | A refill that was ahead of cluster time raised no alarms. | Fixed in d334468. |
| 5 | **Missing rows had no gap:** those that a decimated lane skipped on a full disk, and those after a crashed device's last sync. | Fixed in c9540c6. `RowsLost` cannot count the latter. |
| 6 | During a refill, 29 rows before the epoch's first live sample had no gap. | Fixed in 0cee3ef. |
| 7 | `Write` marked its estimated timestamps only the first time that cluster time was behind; later, 11,300 rows were 3 to 6.5 s early. A subscriber was not told of rows that the twin had refused. | Fixed in 2e511a5 and 4cd7a56. |
| 8 | Cluster time did not step after the clocks' repair, if the node that began the era had restarted or was empty. Correct timestamps then stayed refused until the run or its next fault began. | Fixed in 002935a and 17408a8. Three restores of three stalled before the latter, and none after. |
| 9 | A subscription kept the nodes that hosted its site when it started. After two were replaced, one crash stopped it. | Fixed in fcb4f30. |
| 10 | After a common start, devices stayed split over both gateways. At 45 kbps the smaller group kept nominal bounds while the larger one was stale for 55 s. | Fixed in 1681d1a. |
| 11 | Two devices alone on a gateway stalled for 20 s at 40 kbps, so 62ae6d7 had not been enough. Eight devices at 20 kbps lagged by 5 s, because the estimate stopped at 32 kbps. | Fixed in c1ea0fb and 42850b5. The eight devices still reach 3.2 s at a step. |
| 12 | The installer did not sync a node's files. Found by reading, after the harness lost a configuration in the same way. | Fixed in fcb4f30; the installer was not run. |
| 13 | After all twins ran an hour ahead and were restored, devices that use `Write` have no live value for that hour. That is the price of P4. | The warning names the cause, and `docs/failures.md` the remedy (58a44be). The stall remains. |
| 14 | With injected divergences at 70 kbps, `normal` and `low` lag by up to 49 s. | Open. |
| 15 | A step from 360 to 45 kbps together with an MTU of 576 cut the estimate to 13 kbps, and `high` was stale for all 20 s. | Open; seen once. |
| 16 | At 60 kbps, a restart of half of the devices costs `high` up to 11 s, and a gateway's restart costs the devices that know no other up to 14 s. | Open. |
| 17 | Just after a restart, a spool exceeds its limit by up to 3.7 kB. | Open. Enforcing it would drop unsaved rows sooner. |

Every value in 13 to 16 was flagged stale. No run of either pass had a value outside its bound, an as-of time that moved back, an unannounced widening, or a lost saved reading.

The previous audit's seven fixes were read, and ran in the restore, refill, clocks, ahead and link plans. They hold, apart from 13 and the short holes of 5.

### The finished code

Sixteen runs used de11ebf; four of them also had fde56b2. Eight repeated, at d178d24, what the later commits could affect: empty, step, spool, diverge, clocks,
power, fade and restore. The retention and small plans ran at d178d24 with the short periods, and are not in these counts. History is counted once per replica.

| Promise | Checks at de11ebf | At d178d24 | Violations |
| --- | --- | --- | --- |
| P1, live values | 130.0 million | 63.9 million | None |
| P2, the stale flag; age | 11.0 and 19.7 million | 5.0 and 9.5 million | None. For lag, see 14 to 16. |
| P3, saved rows during faults; all readings afterwards | 20.8 and 510 million | 22.4 and 243 million | None |
| P4, across all readers | 130.0 million | 63.9 million | None |
| P5 | 119.4 million | 58.9 million | None |
| Invariant 9, epoch changes with a complete refill | 21 | 11 | None |
| Invariant 10, skipped readings; holes during faults | 477,923 and 50,301 | 110,439 and 53,889 | Finding 6, at de11ebf |
| Invariant 11, name, unit and bound in history | 510 million | 243 million | None |
| Guards | 71.5 million | 5.0 million | None |
| Conditions, watched and evaluated | 228,906 and 1.5 million | 119,207 and 731,962 | None |
| Aggregates | 23,481 | 11,911 | None |
| Windows | 927,409 | 438,107 | None |
| Alarms, excursions and raises | 74,831 | 26,448 | None but the first below |
| Readings that a spool lost are gaps | 10.0 million | 5.8 million | None |

The checks that still fail are expected:

- Excursions among readings that were refused as future raise no alarm, as `docs/alarms.md` says. All misses lie in the periods in which cluster time was behind.
- Fresh values are flagged stale while a clock is wrong, or while ages are unknown.
- In the sites plan, a watcher that was 2 s behind got 5 true events whose values were already stale, and flagged so. `ConditionUpdate.Delay` does not count that delay.

Retention deleted from disk what it should. After 85 minutes, no rollup before the horizon remained, the oldest span was one that backfill had closed
within the hour, and no frame lacked its span. With the short periods, an idle site kept only its open spans and two current models of five.

Some of the auditor's own checks were wrong at first:

- Completeness is a share of the whole window, not of its past part, and a wildcard omits a former channel without rows.
- History was read only up to 200 s ahead, which missed the rows that `Write` stamped an hour ahead.
- A subscriber can be seconds behind a watcher after a burst, so a read now confirms that a stream is stale.
- One row of `Write` seemed 68 ms too young. Its timestamp was about 0.4 s after its schedule, so the writer was probably late; its ledger was gone. The check now allows for that.
- With the short periods, the horizon moved between the read of history and that of the windows for two devices. Their 25 windows differed by that step.

Not audited: sources other than the Go API, Sparkplug, the dashboard, PromQL, notifications, alarm commands, the alarm journal's expiry, conditions with units,
leases beyond their request, slow disks, revocation, the upgrade, and more than 120 devices. The hour's delay of deletion ran only at 35d1448.
No plan wipes or rolls back a device's disk, or steps a source's timestamps back. The alarm fixes for those cases were therefore not exercised, and b58643e came after the last run.

### Changes to the checkers

These verdicts come from reading the code; only the stuck alarm was also tested.

| Change | Verdict |
| --- | --- |
| b574a41, history is read from time 1 | Stricter. |
| b574a41, a device's start excuses skips | Slightly weaker, and as coarse as before. e98b516 removed the mechanism. |
| e98b516, a skip is excused by its frame's flag | Stricter, except that it trusted the flag in runs without faults. c9540c6 counts flagged skips, and requires none there. |
| 8bcb4c5, excursions are joined across destroyed readings | Sound in kind, but it accepted an alarm that had been cleared. The checker also never required a clear: one stuck alarm passed for three excursions. 50541b4 closed both, and cea8c20 the second raise after a dip into the deadband. |
| eff9df4, the final state is required only where the site can know it | Sound. |
| a96f2ae and c3409aa, a refused reading out of sequence needs no gap | Sound: every accepted reading is still checked. Refusal is recorded per row, not per channel. |
| b43abf3, a provisional and a disputed row with one timestamp | Sound: the number of estimated samples must still be exact. |
| 2a6aed9, excursions are joined after a decimated raise | Sound: it needs a destroyed reading, and no clear one since the raise. |
| fc94fe0, the alarm watcher's failover test | Its assertions are as strict. The watcher can no longer be behind when its replica stops. |

## The audit of row positions, alarms and PromQL

A model that wrote none of the audited code did this audit, with a new writer and checker, without `internal/lab/check`. All data is simulated.

### Method

A deployment from `init` and `apply` ran on five virtual machines: three twins, one device host, and one for the gateways, the link emulator,
Mosquitto and the readers. It had 36 device processes of 31 channels at 10 Hz. Thirty used the Go package. Six were `twinsync device` on MQTT,
of which four had a timestamp per tag and three a `time_resolution`. Every sixth device was noisier, and five channels were coarse sensors, one of them with a changing step.
A reading is a function of device, channel and time. Six alarm rules covered excursions of one sample to 4 s, on delays and chatter.
Readers polled values, history and PromQL on every replica, and one subscription changed its replica every 3 s. A mock recorded the posts to Alertmanager.
Given a wrong function for the readings, the checker reported violations.

Both runs had link cuts of up to 40 s and a fade, with device restarts, changed channel lists and five overwritten, truncated or deleted spool files during them.
Both had a truncated table, a damaged MANIFEST, power loss of one twin, of all twins and twice of the device host, and 18 concurrent expensive queries.

- In A the fade ended at 22 kbps. The two damaged databases coincided with the third twin's power loss, so the site refused to serve until `recover`.
  A later restore was read back only in part, and the counts of final history are from before it.
- In B it ended at 16 kbps. B added training, a front, three devices whose clocks step back by 20 minutes and return, and a restore at the end.

| Promise | A, 8874b16 | B, 74d7c1b |
| --- | --- | --- |
| P1, P4, P5: live values; outside their bound, as-of moved back, or widened unannounced | 17.7 million; 0 | 12.3 million; 0 |
| P2: polled values whose age was too low or whose stale flag was missing; smallest age margin | 0; 333 ms | 0; 308 ms |
| P3: rows reported saved; missing | 126,618; 0 | 97,646; 0 |
| Final history samples on three replicas; wrong or repeated; streams that differ between replicas | 14.1 million; 0; 0 | 10.9 million; 0; 0 |
| Invariant 12: excursions; raised twice; not raised | 3,057; 0; **19** | 2,364; 0; 0 |
| Invariant 13: PromQL answers compared with history; wrong values | 31,403; 0 | 21,923; 0 |
| Invariant 14: twins that a query ended | 0 | 0 |

Four runs on loopback, at commits from 8874b16 to 731b652, had no power loss, and three of them a restore. Their 42 million live values had no violation.
Two runs against the example OPC UA server had held values, changes up to 600 ms late, a link cut and a paused server. No sample in history was wrong, and each excursion was raised once.

### Findings

1. **Rows that a power loss took from one lane showed as `no_data`**, although shore had them in `high`. In B they are `lost`.
2. **A new site's rules missed the readings from before its first start.** These are A's 19 excursions. 808d883 addresses it. The audit did not confirm
   that: in B the twins started first, and two further runs ended on a full disk.
3. **A gap after a lane's newest sample can be `lost` for rows that arrive later.** Open. In B's fade, about 4 s of intact rows before a damaged spool's loss read as `lost` until
   the lane's next frame, more than 6 s later. After the power loss, the first second of new rows did too. In a loopback run, PromQL gave no warning for a range that ended in such a gap.
4. **While the row before a gap is pending, the gap covers it**, as `lost`, or as `no_data` for a new MQTT device's first rows. Open. It ends when the row arrives.
5. **PromQL gave no warning for a range that began in the last 0.3 s of a slow channel's `lost` gap**, in six replies. No reading was due in that part, and the values were right.
6. **The median lag of `high` reached 9.1 s in B's fade**, and 3.7 s in A's. Every late value was flagged.

These are as documented, or were errors of the checker:

- After B's restore, samples that clients had seen were gone where a power loss or spool damage had also taken them from the spool. All are in `lost` gaps.
- After a power loss during a cut, a `high` sample holds for 250 ms, over up to two destroyed rows. A clean restart of an MQTT device leaves up to two scans in no gap.
- Of several late raises of one alarm within a second, Alertmanager gets only the last.
- In B the checker disputed two on delays. One excursion lasted 1,001 ms until its first clear reading, and was raised. The other was two, on both sides of lost rows, and was not.

Not audited: shedding, which no fade reached; trained models beyond a few lanes, since the devices mostly preferred the adaptive predictor; OPC UA on the virtual machines and its live values;
a real Alertmanager; acknowledgements and shelving; `rate` and `increase`; windows; and commits after 74d7c1b.

## The deployment guide

Followed word for word on seven of the machines, from the example OPC UA server across the emulated link, it worked
at the first attempt. All 242 Sparkplug metrics at a Mosquitto subscriber were within their bounds, and 3,164 of 3,165
history samples. The other was the session's first: the value that the server held, stamped with the start of
monitoring. That is right, and `docs/sources.md` now says so.

The guide did not say where `init`'s binary comes from, or that the example server listens only on loopback. It took
twelve kinds of command: package, init, copy and unpack the release, install, copy the node, three starts, link, curl,
and the publisher. The installer now starts the node too, which leaves seven: package, init, copy, install, link, curl
and the publisher. Copy and install are repeated for each node, and the OPC UA server and the broker come on top.

The shortened guide was then followed, not independently, on six machines at c7ebb71, with the installer's foreground branch.
`rotor_speed` was within its bound through `curl`, and in all 90 metrics at a Mosquitto subscriber.

## Changes to tests

| Change | Verdict |
| --- | --- |
| 80c8020, independent injected divergences | Sound: equal corruption of a device and one replica is not a pair of independent faults. But the injection alters the checksum itself, so every divergence test of the codec passed with the values removed from the checksum. 890b5ba adds one that corrupts only a predictor, and fails without them. |
| 2633b38, bounds checked against the effective time | Sound. It accepts a wide value from before a narrowing, which the old check wrongly refused. It now refuses a value from before its widening, and still requires the announcement to arrive first. |
| Election on slow disks, limit raised from 2.5 to 3 s | Weaker, and still wrong. Of 1,500 seeds, 70% take four writes of 500 ms, 26% five and 4% six; 3 s leaves no time for detection, so six could never pass. ca86d09 allows six writes and the 100 ms of fast disks, and adds limits of 2.1 s on the median and 2.6 s on the 90th percentile. That change had an independent check. |
| 5938bcf, codec cost as the mean of 16 segments | As strict: the limits are unchanged, and the mean no longer depends on one checksum. The same commit hashes the whole predictor state, so a harmless difference between CPUs would now reject frames. With 40 seeds of extreme values, the hash was equal in encoder and decoder, and on amd64, arm64 and arm. |
| 35b3b36, `TestConditionFollowsAChangedChannelList` | As strict. It refuses the `STALE` event and the `missed` snapshot that it used to require. Another test requires `STALE` for a removed channel. |
| 35b3b36, `TestCursorThatNoLongerAppliesGetsSnapshotAndMissedRange` | As strict: the same 30 s and the same assertions, now with a running cluster. Downtime has its own test. |
| 925c5f6, `TestUnreadLargeRepliesYieldTheirSlots` | Weaker at first: it passed when small reads, or another site's large reads, had to wait for the held slots. The old test failed for both mutations. With f3b6d08 this one does too. |
| 29fc3e0, the benchmark's checker frees readings in a long outage | As strict. `release` equalled the old loop in 40,000 random calls. Readings are freed only from 5 minutes into an outage, and a value that refers to a freed one counts as a P1 violation. History is checked against regenerated readings. |
