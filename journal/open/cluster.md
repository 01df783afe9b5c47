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

### A wiped voter is no witness

1. Twins 1 to 3 hold a site. twin-1 crashes, twin-3 loses its disk, and the unrelated twin-4 is down.
2. twin-2 is cut off. The site moves from twin-3 to twin-4, and saves a reading. Then twin-1's disk is rolled back, twin-3 loses its disk, which
   holds no replica, and twin-4 goes down.

Twins 1 to 3 have the same disks and messages in both, and the site has had one disk fault in run 2. So twin-1 must wait for twin-4 in both.
I tried excusing a placed voter that answers with a new ID and no data. That passed run 1, `TestTwinThatCrashesAsAnotherIsWipedWaitsForNoUnrelatedTwin`,
and lost saved entries in run 2, `TestP3RolledBackReplicaTakesNoWipedFormerVoterForAWitness`. With three twins, nobody else is awaited.

### Two crashed twins wait for the replacement of the third

1. twin-3 is lost, and twins 1 and 2 crash. They get a plan that replaces twin-3 by twin-4, which has never run.
2. twin-2 is down. The site moves to twin-4 under that plan, and saves a reading. twin-1's disk is rolled back, and twins 1 and 2 get the plan again.

Only twin-4 can tell these apart. I tried letting a removed voter count as lost instead of moved. `TestP3RolledBackReplicaTakesNoStaleVoterForTheWitnessOfARetiredOne`, which is
run 2, and two related tests then failed. `backup-replacing-lost-twin-leaves-site-down` is run 1. An empty twin-4 ends the wait.

### A credential that 0.5.0 has issued in another directory cannot be revoked

A revocation is a serial number, which is random. After `apply --revoke` of 0.5.0, I searched the manifests and objects of the revision for the
new one, and none has it. It is only in the other directory and on the node, which can be offline. So two runs that differ in that number look the same to
this directory and to every twin. Revoking every certificate of a name but one would need no number, but nodes of 0.5.0 cannot parse that, and would still accept the credential.
The overwrite therefore fails, and names the remedy (`TestOverwriteRevokesACredentialThatTheRevisionInForceDoesNotName`).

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

Two runs with the controller traced, on a busy machine, showed two causes.

| Cause | Evidence | Attempt |
| --- | --- | --- |
| The first fall of the level is not slowed, so the overload returns once. | In the model, the backlog then reaches 1.6 s (`TestSteadyShortageMakesHighStaleOnlyAtItsOnset`). | Slowing the first fall through decimation 8 times left 0.3 s, and 32 times left none. But backfill then resumed 30 or 67 s after an overload of 5 s, instead of 10 s. Not kept, since the other cause remains. |
| Work that no lane can give up takes seconds on 6% of a core. | A garbage collection took 0.8 to 1.5 s. Delays of over 2 s began while `normal` and `low` were both decimated already. | None: no level changes it. |

## Backfill after an overload that delayed `high`

If such an overload has recurred, the level falls slowly, and backfill resumes up to about a minute after the load has gone
(`TestBackfillResumesSoonAfterAnOverloadThatThreatenedHigh`). [The milder case](../bugs/cluster/overload-slow-fall-delays-backfill.md) is fixed. I looked for a threshold of
occupancy that ends the slow fall. A fleet's twin whose load had gone was at 2 to 10%, and one site's twin under a lasting shortage, with its lanes decimated, at 1 to 5%
for tens of seconds. So only restoring the lanes tells them apart, and a wrong guess blinds `high`.

## Three replicas that all differ

[Mass divergence](../decisions/mass-divergence.md) has the cause. Without the limit on rebuilds, `TestSiteServesWhenManyDevicesAndTwoReplicasDiverge` no longer fails. But
each refused block of `high` then stalls the site for 0.08 to 0.11 s, and one of `normal` for 0.2 to 0.3 s (`BenchmarkRefusal`, on a busy machine). Diverged devices alone would then make a site
stale, which is far likelier than memory faults on two twins within 5 s, so the limit stays.

Each replica could instead replay from its snapshot. But a replay only overwrites the store, so what a corrupt replica wrote under other keys can remain, and no
digest covers that. A safe fix makes a replica whose replay differs from its first result verify the third, and then copy it. That is a new state of recovery.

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
| During a return to 0.5.0 by a restore, a twin that came back with an activated site made the others exit. | Seen once. It is the documented refusal of an active capability. |
