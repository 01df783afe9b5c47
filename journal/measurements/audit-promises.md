# The promises that the audit checks

This lists what the brief and the manual of 0.5.0 promise, by the IDs that `internal/lab/audit` prints. A model that wrote none of the product compiled it.
[audit-fifth-release.md](audit-fifth-release.md) has the runs.

## Checked on every run

| ID | Promise | What the audit compares |
| --- | --- | --- |
| P1 | A value is within its bound of the reading at its as-of time, even if stale. | Every polled, subscribed and stored sample with the device's ledger, in exact arithmetic |
| P2 | A value that has reached its lag limit, or is shed, is stale. | The flag. The lag itself is [`bench`](../../docs/bench.md)'s subject. |
| P3 | A saved reading survives. | Every reading of a device with an intact spool, every saved one of the others, and every sample that a read has returned, with the final history |
| P4 | An as-of time never moves back. | Each poll with the newest that any reader held before it; each subscription with itself |
| P5 | A widening is announced first, and stays within `max_bound`. | Each subscribed value with the announcements so far, and with that for its time |
| VAL-1, 2, 6, 8, 9 | No sample means stale. Age is an upper bound. Only a changed channel loses its number. No future timestamp is live. Estimated times are marked. | Each value and window |
| REP-1, 2 | Every twin serves again after a fault, and none exits by itself. Replicas answer alike. | Exit statuses, `/readyz`, logs, and one read from two twins |
| OVL-1, 3 | The gateways keep to each link's rate. No announcement is missing. | Each 10 s of the emulator's count, with 10% of tolerance; the log's numbers, and each lane's chain |
| OVL-5, 6, 7 | Decimation hides no event, and obeys `decimate: no`. Backfill restores nominal bounds. | The readings between two live samples; the final history |
| HIS-1, 2 | History has each reading once, alike on all replicas, also with repeated timestamps and once it is sealed. | A matching of samples to rows; paged reads from other twins |
| HIS-4, 5 | Distant samples have a gap, which holds no sample. Skipped readings are `pending`, and destroyed ones `lost`. | Reads during the faults, and the final history |
| HIS-6, 7, PQL-1 | Windows, circular means and `count_`, `sum_`, `max_` and `last_over_time` are right. | Seconds, 10 minutes and hours, with the readings |
| ALM-1, 3 | Each excursion raises one alarm, at its own time and with its value, and nothing else does. | 17 rules, with and without delays, against a reference |
| ALM-6, 10 | A stale or bad value makes an alarm undetermined. A silent device has an alarm. | Lists between two equal reads of the values |
| ALM-7, 8, 11 | Only a command acknowledges, and none covers a later raise. No unacknowledged alarm is removed. | The journal |
| ALM-12, 13, PRO-7 | The journal keeps each watched event, and each confirmed command once. Its numbers jump only at a restore. | A watch that changes its twin every 3 s; repeated commands |
| PRO-1, 3, 4, 5, 8 | Conditions and aggregates are right. Watchers agree. A guard survives, and is never straddled. | The readings; three watchers |
| API-1, 2, 3, 5 | No request has an internal error. A subscription skips and repeats nothing, also when it resumes. A subrange equals that part of the whole. | Three subscribers; random ranges and page sizes |
| API-7, 8 | The Go client's values never go back, and turn stale by themselves. | Polls of one subscription |
| DEV-3, 4, 5, 7, 8 | A device always starts. What it reports as saved is readable. `Write` has the right time. Lost rows are counted. The last reading becomes live. | Its status and warnings |
| BAK-1, 2, 4 | Each incremental backup verifies, and any checkpoint restores. One twin recovers a site. Subscribers learn of the new epoch. | The commands, and all of the above afterwards |
| ROL-1, 2 | `apply` takes a valid plan. A revision that one device has applied reaches all, with its exact channel list, and no running device returns to an older one. | The devices' ledgers |

With `-retention`, HIS-8 adds that no reading expires early, that an expired one is in a `beyond_retention` gap, and that its statistics of 10 minutes remain.

## Excused

These print as `EXCUSED` and do not fail a run, because shore has no evidence of the rows.

| A missing reading is in no `lost` or `pending` gap, and | Reason |
| --- | --- |
| Its gap is `uncertain`, on a device whose spool has faults | The manual calls that reason only the likelier one. |
| A rollback or a power loss of its device has taken it | Shore need not have heard of it. |
| All twins started empty, and its spool was wiped | No byte of it is left. |
| Its channel has left the list, and every row of it is destroyed | The stream does not exist. |
| It follows the last sample of a lane that lags | The device has yet to state it. |

A `lost` gap between consecutive rows is excused too, on such a device: that of a decimated frame can be empty.

## Left to other tests

| Promises | Test |
| --- | --- |
| Lag, blind time, link rates, the order of overload steps, models, several sites | `bench`, and the seeded simulation |
| Wrong clocks on twins, full or slow disks, damaged databases, link budgets, activation of a capability | `internal/lab/endtoend` |
| Sources, held values, computed channels, labels, leases' limits, Alertmanager, Sparkplug B, exports, the Python client, the dashboard, accounts and revocation | Their packages, with `-tags interop` and `-tags browser` |
