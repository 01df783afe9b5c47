# Open points of the cluster and the link

## No fix exists

Each proof gives two runs in which a node gets the same input, and must act differently.

### Only one peer can confirm a clean stop

Suppose that replica R, after a clean stop, could serve with either peer alone.

1. Peer A dies. R starts with B, and they serve.
2. B is cut off. R starts with A, and they save a reading. A dies, R's disk is rolled back to its stop, and R starts with B.

R's disk and all that B has received are the same in both, so they serve in run 2 too, without that reading. Run 2 loses one
disk, which is tolerated. So at most one peer can suffice at a time, even if the peers pass that role between them. A refused
connection does not separate the runs, because a firewall can refuse too. `TestOnlyOnePeerConfirmsACleanStop` shows that one
does. The same runs, with A and R exchanged in the second, show that a site cannot both survive the crash and restart of A
while R is down, and serve with A and R while B is down. [Exclusion](../decisions/crash-during-maintenance.md) chooses the
former, so once R has been down for a second, neither peer alone suffices for it.

### Right clocks do not undo a start ahead that no gateway witnessed (J19)

1. The twins are down for 24 hours, start an hour ahead, and restart with right clocks.
2. They are down for 25 hours, start with right clocks, and restart an hour behind.

Every twin's clock and disk reads the same. In run 2, going back would make right timestamps future ones, and reorder
journals and leases (`TestStoredTimeRefutesClocksThatAreBehindIt`). Only a clock outside shore separates them. A gateway
that has restarted has only its wall clock, and one without a battery resumes at its last saved time. Trusting it would let
one wrong clock set cluster time behind after an ordinary power cut, so it is not asked. `TwinsyncClusterTimeAhead` names
the cause. A stop of all twins for the lead, or a restore from before the fault, sets the time back.

### A device that followed clocks ahead is not live after the restore (J20)

A client has seen an as-of time an hour ahead. For that hour, an earlier one breaks P4, and a later one is not the reading's
time. `TestP4DeviceThatFollowedClocksAheadIsLiveOnceThatTimeHasPassed` shows that the device waits no longer than that, and
`TestP4HoldsWhenARollbackUndoesClocksAhead` that the refused rows reach history.

### Wrong wall clocks set a floor after a restore

A device takes two wall clocks that are ahead for [a witness](../decisions/as-of-floor.md) that a restore has set time back. It sends right timestamps to history only until
the floor has passed, or its wall clock is corrected. A run with right wall clocks and a real setback looks the same to it, and there the floor keeps P4.

### Others

| Point | Reason |
| --- | --- |
| Two damaged databases need `recover` (J18) | The third copy can lack saved entries, so only the operator can accept their loss. |
| `recover` drops entries beyond the known commit index | It does so only if the survivor led or had begun an election. Those entries cannot be told from a deposed leader's. Devices refill the rows in the new epoch. |
| A missing `db/synced-logs` disables that check | The directories of earlier releases lack the file too. A log that is also damaged then counts as an old disk, which peers repair. |
| A panic stops the site's replica, and so does a decoder that no stored frames rebuild (D36) | The replica cannot know what its peers make of the entry, and they may have acknowledged it. See `TestPanicInApplyStopsOnlyThatReplica` and [the remedy](../bugs/operations/panicked-site-blocks-backup-and-restore.md). |
| Other TLS clients accept a revoked twin | No twin takes part in their connection to an impostor. Only certificates that expire would end that, and then a wrong clock would disconnect a site. `TestOnlyTheOwnClientReadsTheRevocationsBesideTheAuthority` shows the limit and the remedy, another host name. |

## A steady shortage of CPU

An independent, model-made test ran the steady shortage of [the oscillation's entry](../bugs/cluster/overload-level-oscillates.md) again, at idle priority on shared CPUs. `high` was blind for 2.7 and 16.1 s. On reserved CPUs, one run passed and one was blind once for 3.8 s, so that fix is incomplete.

## Run without a finding (J73)

| Subject | Run |
| --- | --- |
| The installer's sync | `strace` shows `syncfs` of all three destinations before the node starts, for each role. |
| The four systemd units | `systemd-analyze verify` of systemd 252 reports nothing. They have not run under systemd. |
| Monotonic clocks that drift by 300 ppm | `TestClusterTimeFollowsTheWallClocksWhileMonotonicClocksDrift`: within 5 ms for three simulated hours. |

## Not attempted

These come from reading, unless a row says otherwise. Each costs availability or disk space, and none a reading or an answer.

| Point | What a fix needs |
| --- | --- |
| After an upgrade, the only replica with the agreed state dies before the others have copied it | The site waits for it, or for `recover`. Adopting another state automatically needs a new epoch, because the agreed one was served. |
| Three twins with 1,000 new sites do not become ready within 90 s | This one was reproduced, on a busy machine. One mutex serializes a node's sites, each call flushes all replicas, and sites are found by linear search; the profile showed that lock's holders using over half a core, out of 1.1. Skipping the excision of empty stores at the 2,000 first transfers did not help. It needs work per active site only. |
| Three replicas that all differ stop the site ([mass divergence](../decisions/mass-divergence.md)) | Each could replay from its snapshot by itself. But a replay only overwrites the store, so what a corrupt replica wrote under other keys can remain, and no digest covers that. A safe fix makes a replica whose replay differs from its first result verify the third, and then copy it. That is a new state of recovery, for three faults within 5 s. |
| A leader does not truncate its log during a transfer | A limit would keep a slow transfer from ever finishing. |

J52 to J55, J57 to J61, the device in J62, and D16 were not reproduced.

## Reports that are no loss and no wrong answer

| Report | Finding |
| --- | --- |
| A slow channel's reading has a widened bound before the announcement's time | It was fixed before 23608a3, and this list was not updated. `twin/bound_levels.go` repeats the announcement; see `TestP5AnnouncementsCoverEveryValueAtItsAsOfTime`. |
| A value was flagged as decimated despite `decimate: no` | The device ignores a request to decimate such a lane (`TestChannelListForbidsDecimation`). By reading, the flag is the lane's present state, and the audit compared it with the list under which the value was written. After an edit allows decimation or moves the channel, the old value is rightly flagged, because newer readings can have been skipped. The audit's run was not repeated. |
| A `decimate: no` channel that an edit moves into a decimated lane is flagged `decimated` for some seconds | No sample is skipped. The device sends the rows of the former list before it switches, and decimates only when it encodes a frame, by the list then in force (`TestChannelThatForbidsDecimationSkipsNoSampleWhenItJoinsADecimatedLane`). The flag is the lane's, from its last frame, so it lasts from the list's acceptance to the lane's next frame. It is true of the lane's other values, and errs towards undetermined for this one. |
| Only one twin backed up a site that was removed under 27bcaae | The topology does not list such a site, so only replicas with a quorum hold it. After a restore it is on one twin, whose backups omitted it; they now include it (`TestRestoreKeepsASiteThatTheTopologyLacks`). `status` still omits it. |
| An old `.partial` file blocks a new one | By reading, `backup` refuses to replace a file that holds a site which the new one lacks, and says so. |
| Without systemd, `install` can signal a node that is stopping | By reading, it can. The node is then down, which `TwinsyncNodeDown` reports. |
| A gateway's restart revokes leases, and a lease is refused just after a start | A new gateway has measured no spare capacity yet. The lease's end is announced, and the refusal names its cause. |

The report of a shed lane's reading in no gap belongs to [the rows](rows.md).

## Leads of a test of upgrades

| Lead | State |
| --- | --- |
| If all three replicas of the catalog lose their disks seconds after it has left a fourth twin, `restore --replace-site` succeeds, but `/readyz` and `rollout` keep failing. | By reading, the fourth twin's former copy keeps a new catalog from being created. `status` names the catalog. `recover` on that twin was not tried. |
| During a return to 0.5.0 by a restore, a twin that came back with an activated site made the others exit. | Seen once. It is the documented refusal of an active capability. |

## A catalog without a revision

`TestTwoTwinsConfirmARevisionThatReplacesTheThird` hung once while it killed all twins right after their first start. By reading, a catalog that
has committed no revision confirms no installed one without its quorum. That was not reproduced, and the test now makes a rollout first.
