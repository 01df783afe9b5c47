# Rows: what cannot be known, and what is still open

All data is simulated.

## No exact answer exists

In each case, two executions leave the same bytes on the device and on shore.

| Case | The two executions | Answer |
| --- | --- | --- |
| A power loss, or a crash on a disk that refuses every write | The device wrote a row that reached neither disk nor shore, or it did not. Damage to the marker of the last unsynced row looks the same. | `no_data`, `uncertain` |
| A replaced or rolled-back spool | The former copy had unsent rows, or none. | `lost`, `uncertain` |
| A restore, and a device that has not returned | It sent rows after the backup, or had stopped. | `uncertain`, and `lost` once it is removed |
| A damaged row | It had a sample of a slow channel, or none. | `lost` on all channels of the lane |
| Two copies of a disk that both ran, one without reaching shore | Either ran first, with a clock that was wrong by the difference. | Evaluated in the order of arrival |

`uncertain` is a flag and no fifth reason, because a program that looks for `lost` would take an unknown reason for harmless.

## Open

- In the last case an excursion can be raised twice, and the repeat is not marked as one (alarm seeds 200050 and 509063).
- If the older copy has every row that shore has, its start looks like one after a kill. Alarms then close the gap, and do not
  evaluate the rows that the newer copy brings. History has them. Keeping the gap of every crash open would cost up to 16 spans in each alarm.
- Alarms keep 16 gaps of replaced spools open, and shore remembers 65,536 starts of a lineage.
- A start that shore first hears of after a rollback can get the new lineage although a later start has the old one, if both are missing from the registration.
  Its rows keep one position, but are evaluated out of order.
- A channel that only a start within an outage had gets no gap there until backfill reaches that start.
- A saved row with a refused timestamp that the spool has evicted, and that a restore then discards, is counted, but its time is not marked.
- A `pending` gap is an upper bound under decimation and after a step back of the clock.
- If only part of a stated range of refused samples is lost, the gap has the reported times, and is void if it holds a sample.
- A sample that a lane resumes with has no position. If a power loss takes only its row, a `lost` gap precedes it
  (`TestPowerLossOfARowThatALaneResumedWithLeavesNoGap`). For that reason `TestCapacitiesUnderRandomFaults` draws only kills.
- After a run on a read-only spool, the first start on the repaired disk has a lower boot count. It spools its rows until the name is free.
- Alarm seed 320285 passes, but reported one repeat with other timing. A review attributes it to the checker, which drops a repeated reading that the device keeps in a new scope.
- Expired channel lists still count toward a device's limit. Rollups name a list by its index, and replicas can differ in their retention,
  so a removal needs a replicated horizon and stable indexes. It was not attempted.

## Leads that were only read

- A row that has expired between two retained late ones leaves no gap if they are within the gap threshold.
- After a failed sync, `rewriteFile` stops at an unreadable block, so later rows of that file can stay undurable. A power loss then
  takes them, and a reader reports them as lost.
