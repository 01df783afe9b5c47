# Rows: what cannot be known, and what is still open

All data is simulated.

## No exact answer exists

In each case, two executions leave the same bytes on the device and on shore.

| Case | The two executions | Answer |
| --- | --- | --- |
| A power loss, or a crash on a disk that refuses every write | The device wrote a row that reached neither disk nor shore, or it did not. Damage to the marker of the last unsynced row looks the same. | `no_data`, `uncertain` |
| A replaced or rolled-back spool | The former copy had unsent rows, or none. | `lost`, `uncertain` |
| A reboot, or a cleanly closed copy of the spool that returns after starts that never reached shore | The device ran in between, or was off. | `no_data`, `uncertain` |
| The same with a snapshot of a virtual machine's [disk and memory](../decisions/closed-spool.md#limits) | It was rolled back, or suspended while the device was stopped. | `no_data` |
| A replaced spool whose rows' times hold the samples of another run | A destroyed row lay between two of those samples, or elsewhere in its extent (`TestStatementOmitsTheTimesWithinAnExtent`). | `lost`, `uncertain`, between all of them |
| A replaced spool with a row whose channel list shore has only as a hash | The list had the channel, or another one in its place. Accepting a registration only after all its lists would delay live data, and a spool can have dropped them. | `lost`, `uncertain`, on every channel |
| A restore, and a device that has not returned | It sent rows after the backup, or had stopped. | `uncertain`, and `lost` once it is removed |
| A damaged row | It had a sample of a slow channel, or none. | `lost` on all channels of the lane; `uncertain` where an interval shows that no sample was due, or a channel without one is not in every row |
| Two copies of a disk that both ran, one without reaching shore | Either ran first, with a clock that was wrong by the difference. | Evaluated in the order of arrival, with marked repeats if the timestamps contradict that |
| A device's disk is replaced before shore has heard of it, or together with all twins' disks | The former disk had rows, or did not exist. | `no_data`, `uncertain` |
| A source whose clock leads, and that delivers late by as much | Its clock is right and it delivers at once. Charging the greatest lead seen would keep a repaired clock stale. | The age of its timestamp |
| A timestamp that exceeds the limit of 2 s by less than the link's round trip | The whole round trip is the downlink's delay, and the timestamp is within the limit. | Accepted by the device |

`uncertain` is a flag and no fifth reason, because a program that looks for `lost` would take an unknown reason for harmless.

## Open

Seen once in three runs on real processes, and not traced: after a restore and a clean restart of a device, 18 rows read `no_data`
instead of `pending`. The final history had them. In 180 simulated timings of that sequence, with a read of history every 200 ms, it
did not recur. Two later reports of a black-box checker led to two fixes, of
[an empty lane](../bugs/rows/empty-lane-hides-its-skipped-rows.md) and of [many lists](../bugs/rows/omitted-channel-lists-read-as-no-data.md). Both need a changed
channel list, and neither explains this one. Nor did it recur in 80 simulated mixes of restores, restarts, list changes and outages with a read every
200 ms, or in five more runs of that checker. The checker does take a restarted device's first row for such a one if the device has stamped it,
because it expects that row up to 64 ms earlier than history has it. Another 200 simulated runs read three channels' gaps every 100 ms, beyond the live value too, and found none.
`TestRowsAreNeverNoDataAfterARestoreAndACleanRestart` keeps that check. Two more runs of the black-box checker, with 14 devices, restores and restarts only, had no such gap. One showed that the
open gap after a slow channel's last sample can turn from uncertain to certain, which fits a crash that is more than a gap threshold before the present.

Seen once on real processes, in a run that upgrades from 0.5.0 under faults: a rollup's completeness exceeded its history's by 249 ms. Only read, not reproduced: since 7fedfa7f the
gap of a crash starts 1 ms after the last sample of a channel without an interval, instead of 250 ms. The fingerprint of its hole is unchanged, so a rollup that 0.5.0 has rebuilt or sealed
stays valid. The gap before a late sample after a crash can be missing from such a rollup in the same way. Without an upgrade, 120 dense simulated runs without intervals had no such difference.
A new fingerprint was not tried: it is stored in sealed files, and would invalidate rollups whose samples have expired.

A `high` result waits until a slower input without an interval is stale, if that input was in every scan and then rests
(`TestInputThatRestsAfterEveryScanMakesNoHighResultStale`). A rest and a stall give the device the same samples. Ending the wait within the
result's own limit passed that test, and was not kept. With a stall of 4 s it turned 30 of 80 right results into wrong held ones, which were only disputed later, and it
failed `TestFalseResultDoesNotEndTheWaitOfEarlierOnes`. Both need a held result at once and a second, good one in history, which is untried.

| Fresh failure | What is known |
| --- | --- |
| Seed 14200024 of the clean stops: a device's last row never becomes live | The device crashes before it has learned of a restore, and writes for 0.4 s more. Those rows lie within the crash's margin below the as-of floor, so P4 keeps them from being live. The values are stale. The checker allows that only for rows that were refused. |
| Seed 14400620 of the alarms: a right timestamp is refused below the as-of floor | All twins' clocks are ten years behind at a recovery, and cluster time steps back again at a later restart of a twin. By the logs and the code, a device that starts then takes that step for the recovery's, and adds the floor's margin of 2 s. The value is stale for that long. Nothing tells the device in which epoch time was set back, and a lower floor would risk P4. Seeds 15002002 of the clocks ahead, 15002018 of the slow clocks, 15005072 of the backup link, and 15003011, 15005002 and 15006001 of a replica's old disk end with the same refusal, and are not traced. |
| Seeds 15000000 and 15005019 of the slow lanes: a destroyed reading precedes its gap | A start's first scan has a slow channel's sample, and a rollback takes the next, half an interval later. The gap of a crash starts one interval after the last sample. Starting it at once would take that sample's whole weight at every crash, since shore has no later time for the lane. |
| One of 350 runs with three copies of a disk: a reading has two samples | A start's first rows have estimated times on one copy, and measured ones on another. Shore drops a repeated estimate, but keeps one that came first, with its mark. The checker reports it only if both times are equal. Dropping an estimated sample that agrees with another one would also drop readings of a run that overlaps it, and a measured row has no index to match. |
| Seeds 15006013 of the fades, 15006002 of the alarms across reconfiguration, 15004014 of P2, 15004072 of decimation and 15005064 of the backup link: no live row for over 10 s after the last fault | The values are stale. They follow a restart with a wrong clock in an outage. In the first, the gateway finds an MTU black hole only 10 s after the fade. The others are not traced, and no fix was tried. |
| Seed 15006000 of the clocks ahead: a device's last row never becomes live | It has the symptom of seed 14200024, and is not traced. |
| Seed 15005002 of the slow clocks: an as-of time moves back by 1.8 s | By its scenario it has no witness. All twins recover with clocks 60 s behind, both gateways have restarted since the twins last ran, every device's disk is rolled back, and their clocks are 45 s ahead. |
| Seed 15006006 of sealing: a window at the horizon is 50 ms less complete than its history | The sample that held at the horizon has expired, and the next is 50 ms later. History has no gap there, and the window does not count that time. No fix was tried, since the window errs on the safe side. |
| Seed 15003014 of the clocks ahead: destroyed rows are in no gap | Cluster time stepped back, so their times lie between regular samples of the earlier run. A gap there would cut samples that lack nothing. |
| Seeds 15004129 and 15006083 of the alarms, and 16000061 of the power losses: a real loss is uncertain | In the first two, the samples around the lost row are less than an interval apart, so none was due. The third is not traced. |
| `audit -seed 6`, with 16 lossy devices: silent devices have no alarm | The check excuses the time after a `link` alarm by the final journal. In seed 6 all twins were wiped later, which erased that evidence. |
| A black-box checker: rows that their device has stamped seem to be skipped | In the one run that was traced, a wipe and a recovery had taken them from the final history, so that checker had guessed their times, 1 ms too late. |

The gap code anchors the unknown end of an unclosed run at timestamps, and most of its cases follow from that.
Anchoring it at positions is untried. To look for more, sweep `-run TestDense -seeds N -first-seed M` first: it finds several times as
many failures per CPU second as the other random tests.

## Limits

| Limit | Reason |
| --- | --- |
| An alarm remembers 16 gaps singly and all older ones as one, and shore 2,048 runs of a device. A clear reading that returns to an older gap gives a marked raise with another gap's time, and the alarm is briefly undetermined. | A copy of a disk can return at any time, so an exact answer needs state for every restart for ever. |
| After a lost live row, refused readings of the same frame can be ordered too early, and so join another excursion, if their row has refused channels of one lane that were last accepted at different times. | A row stores only the least of those times. [Ordering by their own times](../bugs/alarms/refused-rows-after-lost-live-row-repeat-alarm.md) missed alarms. |
| A channel is an unknown stream if the spool has dropped every row of the only lists that had it, and no twin has those. | Its name is on no disk. The read fails, and claims nothing. |
| The estimated times of a start that never learned cluster time can lie among the samples of the start before it, and so can its `lost` gaps. | The estimate has only the next start as its limit. A lower limit would be wrong after cluster time has been set back. The samples are marked, and the gaps uncertain. |
| If a run's first live frame overtakes the statement of the rows that it skips, those read as an uncertain `no_data` until it arrives if they precede both the previous run's last timestamp and the minute before the frame. | Nothing else limits their times, and all gaps of the device would read as `pending` at each start. Waiting for the statement would delay live data by a round trip. |
| A `pending` gap is an upper bound under decimation. | Exact times would cost the bytes that decimation saves. |
| A `lost` gap is wider than its rows, and uncertain, if a spool file has more than 16 runs of timestamps or the spool more than 64 unreported losses. | The device joins the closest extents. |
| If damage takes both an accepted and a refused row of an extent in which they alternate more than 8 times, an uncertain `lost` gap can lie between refused samples that lack nothing. | Each progress record has the extents, so their size is limited. |
| After a rollback of a disk, shore can take a run of the other copy for an ancestor, if a restore has made it forget the runs that the spool has dropped. Uncertain `lost` gaps can then lie between that run's saved rows. | The spool forgets a dropped run once shore has accepted a later one. Keeping all would grow each progress record for ever. |
| An as-of time can move back if a restore sets cluster time back, a device has lost its disk, and no witness is left. | No process, disk or clock then knows the times that were served; see [the floor](../decisions/as-of-floor.md). |
| After a restore, a device with a replaced disk has no live value with a timestamp up to 2 s after the restore. | Only the former disk knew which as-of times were served. |

## Sightings of the black-box audit

Seeds 2202, 5503 and 7102 were run again on eb118ea.

| Sighting | Result |
| --- | --- |
| A wiped device's rows read `no_data` (2202 with 16 devices, 5503) | Both runs also wipe all twins, which leaves no evidence; see the first table. The reads of 5503 before that showed [a bug](../bugs/rows/destroyed-first-rows-read-no-data.md). |
| Destroyed rows are in no gap after an overflow and list edits (5503) | The unknown stream above: all twins were wiped, and the spool had dropped the lists. The audit also reads by wildcard, which omits a former channel without rows. |
| Destroyed rows are in no gap after an overflow (7102) | [A bug](../bugs/rows/overtaken-frame-hides-lost-rows.md). |
| A subrange has other reasons than the whole | It was seen before [this fix](../bugs/rows/subrange-reads-saved-rows-as-lost.md), and not in eight runs since, four of them mostly of overflowing devices. |
| A row that the disk refused counts as saved | No bug: `RowsSaved` includes the rows among `RowsLost`, and history had a `lost` gap. |

## Leads that were only read

- A late acknowledgement can no longer widen cluster time below a round trip of 1 ms, because `clock.Interval` is not truncated to
  milliseconds. A step begins a new era, which replaces the interval, so no delay masks it.
- Two sightings in [audit.md](../measurements/audit.md) cannot be repeated: seeds 951229 and 950232 now draw other scenarios, and the ledger of the
  row that seemed 68 ms too young is gone.
