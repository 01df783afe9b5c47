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
| Two copies of a disk that both ran, one without reaching shore | Either ran first, with a clock that was wrong by the difference. | Evaluated in the order of arrival, with marked repeats if the timestamps contradict that |
| A device's disk is replaced before shore has heard of it, or together with all twins' disks | The former disk had rows, or did not exist. | `no_data` |
| A source whose clock leads, and that delivers late by as much | Its clock is right and it delivers at once. Charging the greatest lead seen would keep a repaired clock stale. | The age of its timestamp |
| A timestamp that exceeds the limit of 2 s by less than the link's round trip | The whole round trip is the downlink's delay, and the timestamp is within the limit. | Accepted by the device |

`uncertain` is a flag and no fifth reason, because a program that looks for `lost` would take an unknown reason for harmless.

## Open

- Alarms remember only the last excursion that spans a restart, and shore remembers 65,536 starts of a lineage. Rows that a newer
  copy of a disk brings do not split an earlier excursion.
- After a lost live row, refused readings of the same frame can be ordered too early, and so join an earlier excursion. The spool
  would have to store the accepted timestamp before each refused one.
- A sample of an earlier start does not become live if its stream has no value (`TestFirstSampleOfAStreamBecomesLiveAfterARestart`),
  has changed its lane, or has an interval of up to a minute. Only the device knows what earlier epochs have served, and nobody the sample's age.
- A channel is an unknown stream if the spool has dropped every row of the only lists that had it.
- A `pending` gap is an upper bound under decimation and after a step back of the clock.
- A power loss of only the last skipped row leaves a short false `lost` gap if the lane has resumed in several frames.
- Expired channel lists still count toward a device's limit. Rollups name a list by its index, and replicas can differ in their retention,
  so a removal needs a replicated horizon and stable indexes. It was not attempted.
- In frames of the first two releases, refused and future readings raise no alarm, and a read keeps 16 samples per timestamp of those
  without a scope. Those frames have no positions by which to order or identify them.

## Leads that were only read

- A row that has expired between two retained late ones leaves no gap if they are within the gap threshold.
- After a failed sync, `rewriteFile` stops at an unreadable block, so later rows of that file can stay undurable. A power loss then
  takes them, and a reader reports them as lost.
- A late acknowledgement can no longer widen cluster time below a round trip of 1 ms, because `clock.Interval` is not truncated to
  milliseconds. A step begins a new era, which replaces the interval, so no delay masks it.
- Two sightings in [audit.md](audit.md) cannot be repeated: seeds 951229 and 950232 now draw other scenarios, and the ledger of the
  row that seemed 68 ms too young is gone.

## Undone: making an earlier run's sample live

Shore made a backfilled sample of an ended start live if it was fresh with 65 s added to its age. An independent test
showed two wrong answers: an age that was too low after a source timestamp over 65 s ahead, and an older reading that
replaced the newest after a step back of the source's clock. Backfill states neither age nor order, so the value stays
stale (`TestLatestSampleOfAnEarlierRunBecomesLive`).
