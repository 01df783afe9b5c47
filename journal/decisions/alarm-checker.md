# Checking alarms and gaps against the truth

All data is simulated.

## Problem

Alarms were missed and gaps had wrong reasons, while 500 seeds passed. The alarm test deleted every clock step, and no seed damaged a spool
or changed a channel list. The checker ordered readings by time, so it left out devices whose times repeat or are estimates. It also
exempted every reading before a disk fault, and checked no gap's reason.

## Options

| Option | Result |
| --- | --- |
| Keep adding exemptions to the checker by time | It missed up to a quarter of the raises that were deleted from journals; see [the reviews](../test-changes.md). |
| One exact reference, whose events must equal the journal | Not built. A site may raise a live alarm before backfill shows the excursion's start, so several journals are right. The alarm package's own model test has such a reference. |
| **Bound the site from two sides, in the order of writes** | Chosen. On the previous evaluator and its faults it made no false report in 150 seeds. With the new faults that evaluator failed 19 of 20. |

A delay *may* end where the true readings allow it, and *must* end where the readings in history prove it. Each event needs a reading at
which its delay may end. Two raises need a possible clear between them, and each certain excursion needs a raise of its own. An event names
only a time, which can repeat, so raises are assigned to excursions by bipartite matching.

A device estimates the times of rows that it wrote before it knew cluster time. The checker finds each estimate by the rows' values, and then
checks those rows like any other. It used to compare only their number, and not even that after a disk fault.

## What it found

- History held a reading twice after a damaged file header, and after a rollback that lost a time shift.
- Up to 23 s of delivered rows read as lost, if a damaged row lay next to a refused one. A channel that changed its lane got a lost gap from
  the other lane.
- A delay was held across rows that a rollback had destroyed, which raised a false alarm.

Two seeds of `TestAlarmsUnderRandomFaults` outside the 500 that CI draws raised excursions twice. Seed 100151 passed once without a
fix, left the list of fixed seeds, and is in it again with its fix. Seed 200050, in which a disk is rolled back three times, still
fails. [alarm-order.md](alarm-order.md#the-cases-that-remained) explains both.

Seeds 320042 and 320285 are false reports of a repeated raise. A source writes ten values with one timestamp, and one equals the
first. The checker drops it as a copy. A new timestamp scope began in between, so the device had discarded the first value and kept the
repeat: history has all ten, and the excursion is real. Seed 340105 also passes once the checker keeps such a repeat.

## Wrong guesses

The first version of the checker made these false reports, each of which took a trace to tell from a bug.

| Report | Cause |
| --- | --- |
| A missed excursion after a step of the clock | It took a sample of another reading, with the same time and a similar value, for a destroyed one. It now counts the samples of a time. |
| A missed excursion, or a lost gap, at a row that history holds | The device had lost that row, and the site cannot know that a live frame had all of it. |
| A missed excursion among equal timestamps | An exact repeat of the last accepted reading is that reading. |
| Missing rows | The estimated times of two starts overlapped. |
| A row lost without a cause | The simulation had taken the progress record after a row for that row. |

I expected most unexplained lost gaps to come from the unknown timestamps of lost rows. Allowing for those explained 1 seed of 12.

## Mutations

Each mutation changes one line of alarms or gaps. It is caught if a test of the twin, its packages or the alarm API fails. On 00972d6,
36 seeds of the simulation ran too.

| Code and tests | Caught |
| --- | --- |
| 00972d6 | 14 of 32 |
| Evaluation by position, with tests of eras, epochs, plans and acknowledgements that are replayed through snapshots | 48 of 57 |
| And a comparison of every field of a restored engine | 55 of 57 |
| And tests of a widened sample that straddles a threshold, and of an early checkpoint | 57 of 57 |

The code was rewritten in between, so the lists differ. Of the second, 34 omit a field of the snapshot.

## Seeds that still fail

A sweep of 1,870 new seeds, 110 from each of 17 starts between 500000 and 517000, failed 16. Two of them served `high` values that were 8 to 10 s old
without the stale flag, though with the right age. A registration that had waited for its channel list outlived its start, and was revived when another
device uploaded that list, so the streams got its priorities. My first fix demanded a second `Register` from an earlier start; it passed one seed, and the
trace of the other showed that no message had arrived at all. Accepting a later start now ends the wait.

After that and the last fixes to gaps, these fail in `TestAlarmsUnderRandomFaults`. They are outside the seeds that CI runs.

| Seeds | Symptom | Cause |
| --- | --- | --- |
| 200050 | An alarm is raised twice | [Starts in unknown order](alarm-order.md) |
| 320285, 340105 | The same | Probably the checker: `listWrittenReadings` drops a reading that equals the first of its timestamp, although the device kept it in a new scope. |
| 500091, 502094, 504027, 509063 | The same, and wrong gaps in 509063 | Not traced |
| 502083 | A destroyed reading dated 10 years ahead is in no `lost` gap | Not traced |
| 505008, 520313 | A false `lost` gap of 1 ms; of 99 ms | Not traced; [a reused boot count](row-positions.md#what-stays-inexact) |
