# Alarms

## Problem

A reading of 97 °C during a link cut reached history, and nobody was told. A watched condition evaluates only live samples,
lives in one subscriber, and records nothing. All data below is simulated.

## Where to evaluate

A job on the API would need its own durable state and leader election to record each transition once. The replicated state
machine has both, so alarms are part of it: events are a function of the log, and their store keys are their sequences, so
applying an entry again rewrites the same values. The lag limits travel with the rules, because replicas' settings can
differ. A device without a rule costs one nil check per frame.

With a rule on all 48,000 streams, one second of readings took 17 to 19 ms of one core (`BenchmarkSiteSecond`), spread over
the decoding workers.

## Late alarms, first design: remember gaps, not alarms

Backfill repeats rows: widened and decimated ones, the row with which a lane resumes, and a whole refill after a restore.
The first design, dropped on paper, kept the intervals of raised alarms and compared each backfilled excursion with them. That
list grows with every alarm, and has to guess whether two intervals touch. Instead each stream keeps the ranges that no live
sample covered, each with a cursor and a detector. A sample outside them is ignored, so a repetition cannot raise anything.

An excursion that reaches a gap's end may have been raised live after it, so its alarm is *owed* until that is known. A stream
keeps 16 gaps. Two without an alarm between them merge without loss. If there is an alarm between every two, the oldest is
dropped, and a late alarm in it is missed.

The hand-written cases were not enough. The checker, on random faults with a rule on every stream, found these:

| Version | Failing seeds | Cause |
| --- | --- | --- |
| First | 8 of 20 | An on delay that a gap passed to the live detector waited for another sample. Backfill that arrived out of order was taken as continuous. |
| Gaps split where backfill skips, and pass a delay on | At least 14 of 40 (the output was cut) | A wrong guess: that a segment has no hole unless it is shed. After 1 s without a link, a lane resumes in the same segment without a flag. Also, the least distance between samples is no measure of adjacency: one burst made it 1 ms. |
| Holes inferred from a running median of the distance | 3 of 100 | A hole of exactly 1 s; a burst that shortened the median |
| Holes from 0.8 s; the declared interval as a floor | 1 of 167 | The checker: it restarted a delay at a hole in the readings, across which the site rightly held the value |
| Final | 0 of 167 | |

The checker demands no alarm whose delay spans a hole in the readings, and leaves out devices whose timestamps repeat or are
estimates. Two planted bugs (ignoring backfill, and raising a live alarm again) each fail 3 of 3 seeds.

Inferring holes is the weak part. One shorter than three sample intervals, or one within a decimated lane that is shorter than
the lag limit, is taken as no hole. A flag in the frame that resumes a lane would make it exact.

Backfill is encoded with the lane's guards. Without them, an excursion of less than twice the bound could stay undecided.

### Six seeds with a disk fault

Six seeds of a later search failed with "raised no alarm". All wipe or roll back a disk, which suggested one cause. There were two.

- The product (950050, 950189): backfill brought a stream's last readings, and no live sample followed. The alarm stayed owed
  to a gap that never closed. At the end of a frame, an open gap's owed alarm is now raised, late and active, and the live
  detector continues it.
- The checker (950047, 950165, 950233, 951044): the fault destroyed the clear readings between two excursions, so the site
  received one excursion and raised one alarm. The checker now joins two excursions if history lacks the optional readings that
  separate them. Restarting the detector after a hole was dropped on paper: the site cannot tell destroyed readings from ones
  that backfill brings later or that were never taken, so it would raise one excursion twice.

Two more seeds fail, with and without these changes. In 950267, backfill skips a range and brings it later. `splitGap`
moves the owed alarm past that range, so the alarm is lost if its excursion ends within it. Keeping the alarm with the skipped
range, and starting the rest inactive, fixed that seed but made 960111 miss an alarm, so it was not kept. The cause of 960086 is
not known.

## Late alarms, second design: replay in order

[Evaluation by position](alarm-order.md) has replaced this design, whose last version is in 00972d6.

The first design had four known faults: those two seeds, a new excursion in a gap that was taken for the one before it, and the
limit of 16 gaps. Each came from guessing what the protocol did not say: where holes are, and whether one is full. Its last
version is in 35d1448.

| Option | Result |
| --- | --- |
| Evaluate stored history once a range is complete | Dropped on paper. Replicas can differ in retention, so the journal could too, and `Apply` would decode each range twice. It also needs to be told when a range is complete. |
| A timeline of known samples that accepts any order | Dropped on paper. It can insert a sample anywhere, but cannot know that none is missing between two, which a delay needs. |
| **Make the order a property of the protocol, and replay** | Built |

A device now backfills each lane strictly oldest first, flags the live frame after a skip, and repeats that frame in backfill. A
backfilled sample therefore proves that nothing before it is missing. From a stream's first gap, a second detector follows the live
one through the complete sequence, and raises each excursion that contains no live raise. When it catches up, its state replaces the
live one, and it is freed. Nothing is inferred from timestamps.

Backfill does not bring the live samples between two gaps, so each such range is kept as a summary of constant size: its first
run, and the first run that lasts for its delay, after which all detectors agree. A range that backfill repeats anyway is dropped at
the next gap, so shedding in rotation adds none. There is no limit on gaps. Order holds only within one spool and lane, so a replaced
device, and a channel with a new priority, leave a replay of their own behind.

`TestEveryInterleavingRaisesEachExcursionOnce` draws readings, delays, skipped, widened, decimated and delayed frames, repeated
backfill and restores, and compares the journal with an evaluation of every millisecond. It passed 30,000 draws on its first run.

The simulation then failed 2 of 63 seeds, both with a wiped disk. The replay held a reading across the destroyed ones, and so
raised an alarm early that swallowed the true one. Restarting a delay at every gap of history was rejected: a source that stalls
for 400 ms now and then would never complete a delay of a minute. A delay restarts only if the device has restarted too.

The checker had accepted any excursion that met an active alarm, so an alarm that never cleared passed. Each excursion now needs its
own raise and no second one, and the final state must be right. That last demand was at first too strict in 3 of about 3,000 seeds: the
site may end an excursion by holding a clear reading across a pause, and cannot end one after destroyed readings.

Real processes found two more faults. A channel without an interval held its reading across a power loss for the whole lag limit,
which raised a false alarm; it holds for 250 ms, as in history. After a restore with slow clocks, the refill was ahead of cluster
time and was never evaluated. It must not move the live detector past readings that are to come, so I first sent each future sample to a
replay of its own. As cluster time caught up, one excursion then alternated between two detectors and was raised twice. The unit is the
timestamp scope instead: it drives the live detector until a live reading of another scope is behind it, and then has its own replay for good.

A sweep of 1,500 seeds with the stricter checker then failed 2, both with a replaced spool. In one, only the former spool held the end of an
excursion, so the present replay takes over that clear. In the other, the replay held a reading across a gap whose backfill was destroyed.
After those fixes, 2,000 new seeds passed.

Seed 5020434 later showed a fault of the former replays: a wipe replaced an installation, and a rollback brought it back. Its backfill went
to the former replay before the time of the replacement and to the present one after it, so an excursion across that time was raised twice, or
missed if its on delay spanned it. A source that returns now merges its former replay into the present one, at its first reading that is new to
that one (`testdata/returned`). They stay apart while the former replay is past the newest live sample, because no replay can continue there.

### Timestamps that step back

A replay of its own for the scope that is ahead was wrong, because it never met the live detector again. If all twins start with slow
clocks, a device steps back and starts a new scope. An excursion that spanned the step was then raised once by each detector. A test showed
worse: backfill that was not yet future counted as concurrent with the new scope's live samples, and an excursion in it was missed.

Cluster time was the wrong criterion. Order is the right one: the former scope precedes the live samples, whatever its timestamps. The
present replay's detector now takes it without moving the cursor, so the existing deferral joins the two halves of an excursion.

| How to tell that a scope is ahead | Result in `TestStepBackRaisesEachExcursionOnce` |
| --- | --- |
| Its reading is future | Fails within 4 draws |
| It continues the replay's scope and has reached a live range of another | Passes 10,000 draws. Fails within 160 once the device also restarts, or live frames are widened, which leaves no range. |
| An empty range marks each scope's first live sample, and the reading has reached a mark of another scope | Passes 20,000 draws with both, and 300 new seeds of the simulation. Seed 1 misses alarms: the spool had lost the marked scope, and a later one that was never live was taken for an earlier one. |
| **The same, if the scope continues the replay's, follows one that is ahead, or is future** | Passes, without the draws of the first limit below |

Scopes carry no order, which leaves two limits. A sequence number in the scope would remove both, but changes the device protocol.

- If the device also restarted, cluster time resumes within that restart, and backfill gets there less than 2 s ahead of cluster time, then
  that scope is taken for a later one. An excursion in the repeated time can be raised twice or missed.
- By reasoning: a new scope's backfill looks like a repetition until that scope has sent a live sample. If the lane is shed at the step, its
  readings until it resumes are evaluated only if they are later than the former scope's.

Of 1,300 seeds with this version, 971487 failed, as it did without it. The checker was wrong. A decimated lane raised an alarm, and a wiped
disk then destroyed both the omitted readings and the excursion's end. The checker restarted its on delay at each destroyed reading, so it saw no
excursion to join the next one with. It now also joins them if a reading is destroyed and no clear one has arrived since the raise.

### A clear that the replay forgot

Seed 5020527 missed two alarms, also before the change for timestamps that step back. The replay's list of live states omits a raise that a
range implies, so it dropped the next clear as a repetition, and a rolled-back spool never repeated that sample. The replay then stayed active
through the next excursion, so it now keeps every live transition that no range implies (`testdata/lost_clear`).

## One alarm for a link failure

Recording each stream as it turns stale would write 48,000 events per cut, and as many after it. Staleness is therefore reported
at the widest scope that explains it, and narrower scopes wait: 3 s for the link, 6 s for a device or stream, and 30 s after a
recovery, because devices and lanes resume at different times. Only an alarm that operators already see turns undetermined at once.

## Notification

Alerts follow from the alarms' state, not from the journal, so the notifier needs no durable position. To keep a short or late
excursion from being lost, an alert fires until it is acknowledged.

## Latency and link cost

`twinsync bench --workload normal --devices 600 --alarms`, alternating with runs without the flag, on 32 cores with a load average of
32 to 48 from other work. That load is the largest effect in the table. Latency runs from an entry's proposal, which precedes its
commit, to the watcher.

| Thresholds, seed, duration | Events | Latency p50, p99 (ms) | `high` lag p99 (ms) | The same without rules |
| --- | --- | --- | --- | --- |
| One device's maximum, 41, 40 s | 136,723 | 7, 105 | 476 | 457 |
| The same, 42 | 113,187 | 28, 456 | 1,421 | 486 |
| Maximum of 50 devices, 41, 30 s | 2,230 | 82, 199 | 543 | 695 |
| The same, 42 | 5,317 | 19, 146 | 759 | not run |
| The same, 41, without the entry that sets the rules | 1,421 | 50, 324 | 879 | 584 |
| The same, 43, without that entry | 2,356 | 5, 56 | 476 | 459 |
| The same, 42, 40 s, from 8 s after the rules | 1,618 | 5, 21 | 473 | 486 |

The first thresholds gave about 3,000 events a second, which no control room has, so the benchmark uses the second. Transitions
met 50 ms only in the last run, which leaves out the seconds after the rules are set. Setting 48,000 alarms at once holds the state
machine for 50 to 200 ms. It also adds 120 to 150 kbps to the mean of a 30 to 40 s run. That matches 8 bytes per guard sent once,
about 1 kB per device, which every keyframe then repeats.

## What held the alarms up

The same benchmark with `--duration 40s --subscribers 2`, on a quiet VM whose 8 cores run all nodes and the checker. Each row adds to the one before.

| Change | Seeds | Event p99 (ms) | The entry that sets the rules (ms) | `high` p99 with rules; without (ms) |
| --- | --- | --- | --- | --- |
| None | 41, 42 | 193, 81 | 212, 99 | 486, 473; 453, 453 |
| Similar devices share their matches; `ListGuards` locks per device; guards named by hash | 41-43 | 176, 44, 69 | 184, 66, 71 | 450, 453, 478; not run |
| Binding, directives and the alarms' snapshot in parallel | 41-43 | 45, 74, 48 | 52, 80, 58 | 462, 452, 451; 442, 440, 457 |
| A fast path for normal samples; devices keep their overrides | 51-53 | 43, 41, 46 | 84, 48, 75 | 449, 443, 445; 441, 437, 436 |

By itself, the first step took setting all rules from 64 to 29 ms of one core, and changing one from 60 to 17 ms (`BenchmarkAlarmRules`).
Snapshots had held the state machine for 28 to 78 ms, and took 10 to 43 ms after the second. The third halved `BenchmarkSiteSecond`, to 8 ms,
and cut what rules add to the devices from 0.26 to 0.07 cores, and to the three twins from 0.38 to 0.17.

Parallel binding also set a rule's unit from whichever device came first, which the race detector found. With several units, replicas
could have disagreed. The unit is now set before the parallel part, and `TestAlarmsDoNotDependOnParallelism` covers it.

I expected parallel binding to end the stall. It did not: three replicas each touch 15 MB of new memory at once, on the same cores.
Binding each device at its next frame would spread that, but a snapshot would then need every device's own rules, and reads after the
command would not see it. It was not built.

## Guards on the link

| Option | Verdict |
| --- | --- |
| Send a guard only once a reading comes near it | Not built. Widening brings many near at the worst moment, and shore would still need to know which are applied. |
| Store guard sets by hash, like models | Not built. Every change of a guard would add one that history may need until retention ends. |
| **Name the set by a 32-bit hash, and store the frame with a copy** | Built. The link carries 4 bytes per lane, and history is as large as before. |

Shore keeps a lane's last four sets. A frame that names an older one is rejected, and the keyframe after a rejected keyframe spells its
guards out, so a job that changes guards all the time cannot starve a lane. A change of fewer than three channels is always spelled out.

`simulate --alarms --skip-history --seed 41`, 600 devices, one run each:

| Run | Without rules | With rules |
| --- | --- | --- |
| `outage` at 400 kbps, guards spelled out: `high` fresh after; `low` fresh, nominal and complete | 2.5 s; 73% | 3.2 s; 63% |
| The same, guards named | 2.2 s; 72% | 1.8 s; 72% |
| `storm --kills 1` at 350 kbps | minimum | minimum |
| The same at 115, 125 and 135 kbps | survival | none; at 125, `normal` and `low` are 99.3% and 98.8% fresh |

The last row is no cost of keyframes. A decimated lane must send every crossing of a guard, and the device left those out of its
estimate. With them counted, 150 devices survive 40 kbps, which they had not, but not 34, which they do without rules.

## Retention

The journal is an audit record and far smaller than history, so it does not share history's 30 days. It keeps 400, which covers an
annual review, and by default never less than history. A limit on its size was rejected: a flood of alarms would delete the record of
what came before it.
