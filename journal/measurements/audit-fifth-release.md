# The audit of the fifth release

A model that wrote none of the product ran `go run ./internal/lab/audit`, which checks [these promises](audit-promises.md) from outside. All data is simulated. The
runs shared a machine of 32 cores at load averages of 60 to 470, which starved the nodes too. They say nothing about lag.

## Method

Three or six twins in three zones, two gateways, and 12 to 31 device processes of 17 channels at 5 to 20 Hz. The link has 9 kbps a device, 300 ms and 1% loss. A backup link has a
quarter of that and 600 ms. Each device has one profile of faults: crash loops, new channel lists, clock steps, wiped, rolled-back, damaged or small spools, power
losses, or timestamps that are two days old. The site has one fault at a time, and half of those start during a rollout of new channel lists, or a rotation of all
credentials. With six twins a rollout also drains one. History is sealed after 2 or 5 s, and backups are incremental.

| Commit | Seed | Options | Site faults | Rollouts | Violations by the product |
| --- | --- | --- | --- | --- | --- |
| 071b0b5d | 1 | Backup link, retention of 30 s | 10 | 4 | Findings 2 and 3 |
| | 2 | Six twins | 8 | 3 | |
| | 3 | Mixed releases | 17 | 8 | |
| | 4 | Restores, recoveries, lost disks, damaged sealed files | 24 | 9 | |
| | 5 | The same with six twins, lost zones and gray faults | 15 | 8 | |
| | 1 | Backup link, cuts of the first link | 9 | 0 | |
| | 1 | The same with rollouts, and faults of gateways and of all twins | 18 | 8 | Finding 3 |
| e074f504 | 11 | Restores, retention | 20 | 9 | Finding 2 |
| | 12 | Mixed releases, backup link, links at 15% | 18 | 7 | Finding 1 |
| | 13 | Only devices that follow rollouts, under kills, cuts and a restore | 10 | 5 | |
| | 21 | Late sources, backup link, links at 15% | 10 | 0 | Finding 1 |
| 7c052f34 | 31 | Link at 30% | 19 | 9 | |
| 2be858a2 | 21 | As before, with retention | 10 | 0 | The rest of finding 2 |
| 6f40f4c1 | 41 | Mixed releases, six twins, backup link | 22 | 8 | Finding 3 |
| | 42 | Faulty spools and clocks, restores, link at 50% | 17 | 0 | |
| | 44 | Gray faults, pauses, isolated zones, lost disks | 18 | 6 | |
| | 21 | Late sources, retention | 1 | 0 | The rest of finding 2 |

*Mixed releases* means that each start of a twin or gateway draws this build, or one with a further capability, which the devices hold back. The faults included 35 restores,
recoveries and empty starts. The runs made 34 million checks of P1, 16 million of P3, 11 million of P4, 29 million of P5, and 185,000 of raises. **No value was outside its bound,
no saved reading was lost, no as-of time moved back, no widening came unannounced, and no alarm was false, missing or repeated.**

## The repeat after the last fixes

| Commit | Seed | Options | Site faults | Rollouts | Checks of P1; P3 | Reports |
| --- | --- | --- | --- | --- | --- | --- |
| d94a19b7 | 51 | All faults and profiles | 18 | 5 | 1.08; 0.66 million | None |
| | 52 | Mixed releases, six twins, backup link | 19 | 6 | 1.13; 0.49 million | Finding 3, with 46 of 36 kbps at the start. Six of P5. |
| | 53 | Restores, lost zones, gray faults, link at 30% | 16 | 7 | 1.42; 0.75 million | None |
| acb22bb2 | 54 | Restores, cuts, fades and kills, for 70 s | 6 | 2 | 0.58; 0.38 million | None |

The reports of P5 are an **open error of the audit**. They are of one stream, and the three that it printed are values that a `WIDEN` had announced, with that bound and an earlier
effective time. A later `RECONFIGURE` in the same message made `checkMessage` replace that bound by the nominal one, where it should take the wider of the two.

On d94a19b7 the upgrade from 23608a3, without its last step, and the 13 cases of sources passed too.

## Findings

| | Promise | Finding | State |
| --- | --- | --- | --- |
| 1 | HIS-5 | If a source's timestamps lag, and its device restarts on a starved link, skipped rows read as `no_data` instead of `pending` until their statement arrives. It hit 5 of 16 such devices, and none of 15 with true timestamps. The gap's start was estimated from the time of the registration. | Fixed by 28bb79b3. The same run then had none. |
| 2 | HIS-8 | Late readings outlast the horizon. An expired reading between two of them was in no gap. | Mostly fixed by ea313f81. **Open:** one expired reading of a slow channel can lie between the end of the leading `beyond_retention` gap and the first retained sample, if those are under 1.5 intervals apart. It was 5 of 1.1 million checks. |
| 3 | OVL-1 | Each gateway paces itself, so a standby's handshakes and downloads add to a full link: up to 84 of 69 kbps over 10 s, on the backup link. Cuts alone stayed within 10%. | **Open**, and now in the manual. `-backup-link` still reports it. |
| 4 | | The manual said to restore a directory on each of more than three twins. That exits 1 on a twin that is no site's first. | Fixed in the manual. |

## Errors of the audit

The checker's [two false reports](../test-changes.md#the-black-box-audit) were known. These were new, and the table above leaves them out.

| Report | Cause |
| --- | --- |
| Replicas differ | It compared JSON as text, and the white space differs between binaries. |
| Nothing expires | The horizon is a multiple of 10 minutes, so the check must wait for one. |
| A bound is too wide, or past `max_bound` | A new channel list applies by position, and to a last reading that is sent again. |
| A silent device has no alarm | A device that a restored site lacks gets a minute. |
| A destroyed reading is `no_data` or in no gap | No evidence was left of it, or of its channel. |
| A query or a raise is wrong | The sum of a circular channel is refused. A delayed raise between decimated samples has no value. |
| A device hangs | The audit's device held the lock of its `ApplyRevision` in `Close`, which waits for that function. |

## Upgrades

`TestUpgradeFromRelease` upgrades a demo's directory, and never seals it. A separate script therefore followed the changelog on the directories of each release's own `init`. Two
devices had two hours of history, a planned rule, a backup, and 30 minutes of unsent rows, one after a clean stop and one after a kill. After each step below it compared every sample,
every window of 10 minutes and every raise on all three twins with the readings.

The steps were the twins' upgrade, the devices' upgrade, new rows, sealing, a wiped twin, a restore of the release's backup, a restore of an incremental backup without devices,
and expiry, after which only windows remain. All passed: from da0133f, which has no alarms, and 27bcaae to 071b0b5d, and from 00972d6 and 23608a3 to e074f504. The first
attempt of those two ended before the horizon's next step, and so saw no expiry.

## Lost sealed files

On 28ee2547, with the only copy of each sealed file on a stopped twin, reads and the backup failed, and its return repaired the others. With the files deleted everywhere, reads that needed
them failed and none was wrong. `/readyz`, a wiped twin and seven backups then succeeded, and a restore brought back every sample.

## Reproductions of earlier bugs

Some needed the [reviewed replacements](../test-changes.md) of their set-up.

| Group | 071b0b5d | 6f40f4c1 |
| --- | --- | --- |
| Fixed bugs, wrong answers and sources | 163: 161 right, 2 failed set-ups | 163: 160 right, 3 failed set-ups |
| Gray failures | 13 of 13 | 13 of 13 |
| Sources in the style of public reports, and local days | 13 of 13; the last with `--timezone` | 13 of 13, on d94a19b7 |

None showed its bug. Each failed set-up has since given the right result.

| Set-up | Cause |
| --- | --- |
| `readyz-hides-unreachable-twins`, `ops-downgrade-copy-is-taken-after-apply` | They read a setting and a heading that have moved. |
| `shore-missing-write-ahead-log-undetected` | It waits for a new snapshot, which may have been written already. It passed in 2 of 2 further runs, and the race remains. |
| `read-export-of-silent-channel-times-out` | It sizes its history by a timed read, which took 6.9 and then 1.2 s under load, and so overshot the API's timeout. It passed unchanged on 6f40f4c1. |
| `install-races-on-one-machine` | Its 40 installations did not end within 60 s at a load average above 400. That cause is inferred: at 60 they took 13 s, and the installer is unchanged. |

## The audit of 0.5.1

The checkers and reproductions are independent and model-made, and all data is simulated. The last change of the product is 495bf8cb.

| Check | Build | Result |
| --- | --- | --- |
| A record of 407,000 requests under 1,800 faults, against 89 promises, seed 4401 | 846771ec | Nothing broken with one release. The upgrade from 0.5.0 had [two reports](../open/checks.md#leads-of-the-last-record). It made 7.7 million checks of P1, and 2.4 million of P3. It covers no source, no Python and no Sparkplug. |
| Upgrades from each of five releases with several sites, history, alarms, a backup and unsent spools, and from a4617861 in six orders under load | 330db131 | 11 of 11 read the same |
| 11,242 new runs of the seeded simulation | Five builds from b21284bf to 49755429 | 25 failed, all with b21284bf too. None lost a saved reading or had a value outside its bound. Each kind is fixed, or a known issue. |
| [The fleet's hour](fleet-soak.md#the-second-hour) | b21284bf | No report |

Of the reproductions, `limit-low-import-makes-normal-stale` and `clients-restart-disputes-whole-second-source` still fail, as known issues. `operator-removed-site-is-never-scrubbed` fails its
control too.
