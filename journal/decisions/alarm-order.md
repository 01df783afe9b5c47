# Alarms in the order of positions

This replaces the [replay by timestamps](alarms.md#late-alarms-second-design-replay-in-order). All data is simulated.

## Problem

The replay followed backfill with a second detector, and inferred from timestamps and a skip flag which readings it had
seen. Each failing seed had added a mechanism: former sources, their merging, scopes that are "ahead", empty marker
ranges. These still failed:

| Case | Before | Now |
| --- | --- | --- |
| Four devices restart in a 300 s outage, with the source's clock an hour behind until just after the link returns | 97 late alarms | 1,211, as with a right clock |
| The same until 5 and 10 s after it | Not recorded | 1,221 and 1,243. In all runs, 1,341 excursions raise 1,341 alarms. |
| All twins start 5 s behind, and are repaired after 10 s (4 devices, 60 s of `storm`) | Refused readings were not evaluated | 1,425 alarms for 1,425 excursions, 43 of them late |
| A device restarts as its timeline steps back | Repeated or missed; the property test skipped those draws | Once, with no draw skipped |
| A channel's priority changes during an on delay | No alarm | One |
| 120 °C against 90 with an on delay of 5 s, and a NaN every 3 s | No alarm | Raised |

Frames now state the [positions of their rows](row-positions.md), but only as a range: an index per row would cost too
much of the link.

## Options

| Option | Verdict |
| --- | --- |
| Evaluate only the complete prefix of a lane | Dropped on paper. After an hour's outage, no live alarm would be raised until backfill ends. |
| Keep the replay, with a position as its cursor | Dropped on paper. Backfill is in order only within one lane of one spool, so a new priority and a replaced device still need a replay each, and rules for merging them. |
| Read the stored frames again once a gap is filled | Dropped on paper, as before: replicas can differ in retention, and `Apply` would decode twice. |
| Let the device repeat all rows until backfill has caught up | Dropped on paper. It doubles the live traffic when the link has least to spare. |
| **Record decisions by position, and accept any order** | Built |

## Design

The journal once rejected "a timeline that accepts any order", because it could not know that no sample was missing.
Positions say that. Two observations then remove the rest.

- **A run does not depend on the alarm's state.** Consecutive readings beyond a threshold that last for the delay decide
  the state, whatever it was. Readings that arrive later can only lengthen that run, so the decision stays true.
- **Excursions never merge.** An excursion is a sequence of active decisions with no inactive one between them. A new
  decision extends one or splits it. So each is raised as soon as it is known, and the part that a split leaves without
  a raise gets its own. Nothing is deferred, and no live alarm has to be matched with a late one.

Saved rows form spans, each summarized by its first and last run. Joining two summaries is the same function that adds one
sample. Within a span at most three decisions are kept. Widened and decimated frames only continue the newest run, and
backfill repeats them. A stream with no gap has no timeline at all.

Within a frame's range, a channel's accepted timestamps ascend, and a refused sample has its index. The sort key is
therefore the scope's position, the last accepted time, and the index of a refused sample.

The price: if an alarm stays active across a gap and backfill shows a clear, the excursion that live readings show is
raised at once with the live time. Its true start can be earlier. Waiting for it would depend on backfill that may never come.

Evaluation, with its state's encoding, is about as long as before. I had expected it to shrink by a third. The
conversion of the old state and the alarms of removed channels, which are new, took that.

## What a delay does

A bad sample used to restart a delay. It now suspends it. A step of the source's clock counts as no time and keeps the
delay, because a restart would let one misdated sample every few seconds suppress an alarm, as the NaN did.

A live frame that lacks refused samples restarts the live delay. Continuing it would be faster, but a clock that steps back
by 6 s hides 6 s of normal readings between two live ones that are 0.1 s apart. Backfill raises what the restart misses.

## Failures

The property test compares the journal with an evaluation of every millisecond. It draws restarts, new scopes, replaced
spools, priorities, clock steps, refused and lost rows, and any order of lanes. It found these faults of the first version
within 12,000 draws, and then passed 30,000:

- Dropping the middle of three equal decisions could drop the one that was raised.
- The initial decision had the same key as a refused first sample, so compaction removed an excursion.
- The ledger gives up a replaced spool's pending rows, so a gap closed although that spool returned.
- A stream whose first spool had never saved a frame took the second spool for the first.

The seeded simulation then found what the model had assumed away. In the largest sweep, 18 of 1,000 seeds failed, 12 of
them from the causes below.

| Seed | Cause | Change |
| --- | --- | --- |
| 1 | The dropped middle decision was the only trace of a start whose rows were destroyed | Each start keeps its last one |
| 20, 100415 | A resumed sample was held across the refused rows after it. I had judged that too rare to matter. | The device states that the frame lacks samples |
| 950047 | A disk that was rolled back closed a gap without knowing its rows, which raised a false alarm | Only the gap's own start proves it empty |
| 100619 | After a rollback, live rows resumed at the very index at which the last start had ended | Equal indexes join two starts only for a backfill frame |
| 100692 | An estimated timestamp made a restart look short | It restarts the delay |
| 100925 | A late registration of an earlier start began a lineage, so rows were evaluated under two positions | It begins none |
| 200271 | A channel was added and removed within one outage, so it never had an alarm | Its backfill creates one |
| 200331 | Refused rows after a damaged one sorted before that row's live sample | They follow the live readings whose frames end before them |

The last two are from a second sweep of 1,000 seeds. It left one that fails only its alarms: in 200050, three rollbacks leave
the order of two starts unknown, and an excursion is raised twice.

## The cases that remained

The options that were not built were compared by reasoning.

**A resumed sample whose row is destroyed.** The refused rows after it lacked the last accepted time, so they
sorted before it, and one excursion was raised twice.

| Option | Verdict |
| --- | --- |
| Shore defers refused rows after a loss until backfill shows whether the sample survived | With two losses, it cannot tell which had the sample. |
| The lane does not resume with such a sample | A slow channel would stay stale. |
| An index for each resumed sample | A new field in the codec. |
| **The samples get a frame of their own, with an empty range before the first refused row** | No format changes, and shore already orders refused rows after a live frame that ends before them. |

I had taken seed 100151 for that case, but it still failed: an ordinary live frame also covered the refused rows after its last
sample. A frame now ends with its last live row. For refused rows between two live rows of one frame, ending a
frame at each would cost a source with coarse timestamps a frame per channel and tick, also under overload.

Seed 330219 met that case: damage destroyed a clear row, and the eight refused readings above the threshold that followed it
sorted before its live sample. Their backfill frame also had the next accepted sample. A backfill frame lacks no row, so every
live reading with an earlier timestamp than that sample precedes the refused ones, and shore now orders them so. If the frame
ends before such a sample, the order stays ambiguous. A refused timestamp is itself no bound, because a tag does not say whether it
was backward or in the future.

**A channel that no registration has listed** had no guards, and no alarm unless a rule selected another channel of its
device. Sending guards after the upload of its list would miss a list that shore knows from another device. The backfill
keyframe now creates the alarm, and is rejected once, so that the device encodes it again with the guards a second later.

**A dropped decision whose row is destroyed** (100283, after its timing changed). Of equal live decisions, the middle ones
were dropped because backfill repeats them. One was the only clear between two excursions. Keeping all would grow the state
of every calm stream under shedding, so a decision stays once a live reading in the opposite zone follows it.

**A disk that returns to a copy newer than the one in use** (200050) is not fixed. Start 1 writes 122 rows, and start 2a
writes 18 offline. The disk is rolled back to row 61, and start 2b registers. Shore had received 5 rows, so that is an
ordinary restart to it, and it joins row 60 to 2b. The disk then returns to the copy with 2a, and start 3 sends rows 61 to
121 and those of 2a. The former lie in a closed gap, so they are not evaluated. The latter sort after 2b, since the
registrations are the same as if 2a had run after it. Only the estimated timestamps of 2a say otherwise. A fix needs
positions between two known starts, and a summary on both sides of every restart for as long as a copy can return.

## Cost

One core of a machine with a load average of about 40, five alternating runs each; the least and the median, in ms.
"Operator" is the commit before this work, which already had chatter limits and published views.

| Benchmark | Second release | Operator | Now |
| --- | --- | --- | --- |
| `BenchmarkSiteSecond/Nominal` | 6.5, 9.0 | 8.7, 11.0 | 5.4, 8.8 |
| `BenchmarkSiteSecond/Widened` | 6.2, 6.7 | 8.8, 10.5 | 7.0, 8.8 |
| `BenchmarkSiteSecond/AfterGap` | 44.6, 47.9 | 45.3, 52.3 | 6.8, 8.0 |
| `BenchmarkAlarmRules/SetAll` | 30.5, 35.1 | 43.5, 46.5 | 34.6, 45.3 |
| `BenchmarkAlarmRules/ChangeOne` | 15.5, 17.9 | 21.3, 24.6 | 16.8, 27.3 |
| `BenchmarkAlarmRules/Snapshot` | 11.0, 13.8 | 14.1, 18.9 | 16.4, 24.3 |

The first version was slower: medians of 18, 26 and 63 ms for the first three. Letting clear frames extend a gap or the last
span without touching the timeline, with two comparisons in place of the general evaluation, gave 12.5, 11.5 and 11.5. The
rest was cache misses in the staleness check, whose fields now share a line. A point's state has two positions more, which
is what a snapshot pays.

## Upgrade

The old state has no positions. Its readings and decisions keep their timestamps as keys, and rows that devices send again
are skipped up to those. Frames in the old log are evaluated as before: a bad sample restarts a delay, and refused ones
are ignored. That holds event by event only for a stream without a gap, so replicas that restart from different snapshots
could number late alarms differently. The upgrade steps therefore let backfill finish first.
