# A crash while another twin is down

## Problem

A restarted replica needed both peers' answers, since it cannot tell that its disk is old. With one twin down for
maintenance, a crash of either other one therefore stopped the site until a person acted
(`TestAvailabilityInEachOrderOfFaults` at a5757c88).

## Options

| Design | Rule |
| --- | --- |
| Delegated answer (e4dd2040) | A stopping replica leaves its final term and position with its witness, which answers for it. |
| Committed exclusion (eaba6ba8) | The leader demotes the absent voter to a learner through the log. |
| Promised exclusion (chosen, 13313463) | Each running voter promises the other to ignore every other node. The membership stays at three. |

All three ran through every order of two faults in the cluster simulation. A cell counts in how many of the two choices of
the second twin the site serves within 3 s. Its four digits are for a first twin that has stopped cleanly, was killed, has been cut
off for 2 s, and has been cut off for a minute. `-` means that the site never recovered, even with all three running.

| The second twin | Before | Delegated | Committed | Promised |
| --- | --- | --- | --- | --- |
| crashes and restarts | 0000 | 1000 | 2202 | 2202 |
| restarts on an old disk | 0000 | 1000 | --0- | 2202 |
| crashes, and then the survivor does | 0000 | 0000 | 2202 | 2202 |
| crashes together with the survivor | 0000 | 0000 | 0000 | 0000 |
| restarts cleanly | 2222 | 2222 | 2222 | 2222 |
| dies, and the first returns | 1022 | 1022 | 0020 | 0020 |
| stops cleanly, and the first returns | 1022 | 2222 | 0020 | 1022 |
| loses its disk, and both return | 2222 | 2222 | --2- | 2222 |
| Sum of 64 | 26 | 31 | 26 | 41 |

- **The delegated answer** loses nothing, but covers only a clean stop followed by a crash of the twin that is not the
  witness. It also makes a shutdown wait for the witness, which exceeded the 50 ms of `TestFailoverTime`.
- **The committed exclusion** was the expected winner. But two voters have no quorum once one loses its disk, so the
  site needed `recover` after a fault that it used to survive. 6 of 80 random seeds failed.
- **A promise** gives the same proof, that no quorum has formed without the partner. It is held by the partner's
  process and not by its disk, so even an empty twin can release it. It costs no log entry and no write, and does not wake a site.

## What it costs

No rule wins every order. If B vouches for A's restart while C is down, then A must not serve with C behind B's back.
So once C is excluded, it cannot replace a twin that dies; before, it could if it had stopped cleanly and its witness survived.
The operator then starts the dead twin, empty if need be, or removes it. A crash with a restart is far more common than a
death, and needs no person now. The known issue on clean stops thus remains, and covers both peers.

For the same reason a silent twin is excluded only after a minute. A partition can move to another twin, and two connected
twins should then serve. A closed connection shows that the process has ended, and counts after 500 ms.

Promises are not stored, so a simultaneous crash of both running twins still needs the third.

## Checks

`exclusion.pml` reduces Raft to its premise, that each quorum knows the last decision, and lets promises begin and end at
any time. Reports are lost, repeated and reordered, and restarts are crashes, clean stops or rollbacks. `check-model` finds no
violation in 2.1 million states with two restarts and one promise. With `-DMAX_PROMISES=2`, which lets two replicas
promise each other, it found none in 39 million states, in 18 minutes and 9 GB. A run with three restarts was stopped
unfinished. It does find a violation without any one of these rules:

| Rule removed | Also caught by a simulated test |
| --- | --- |
| The promiser waits until the holder has reported the end | Yes |
| A restarted promiser adopts its promise | No: it promises again within 100 ms |
| The holder's log must cover the promiser's | No: a ready holder's log nearly always does |
| Only a recovered promiser's report sets that target | Not tried |
| A bound replica's clean stop names its partner | Not tried |

A breadth-first search passed 38 million states without finishing, since it stores the states within atomic steps. The model has no change of membership:
a holder vouches only while its membership is stable and is that of the promise.

## The restart's own time

The answer comes within 0.3 s of the restart. But nothing is visible until two replicas agree, so the site waits until the
restarted twin has applied its log again, which was up to 25 s of it. Under a promise a busy site therefore takes more
snapshots, limited by the state's size, so that the loss of a zone does not make every site write them.

| Simulated turbines | Snapshots | Load per core | Seconds from the restart until fresh values |
| --- | --- | --- | --- |
| 60 | Every 25 s | 6 | 0.5, 1.0, 1.1, 1.2, 1.4, 1.8, 3.0, 6.9 |
| 600 | Every 25 s | 5 to 7 | 13, 19, 30, over 30 |
| 600 | After 1/64 of the state in commands | 3 to 4 | 3.8, 4.7, 6.8, 7.2, 7.6, 7.9, 12.8 |
| 600 | After 1/128 | 1 to 1.5 | 1.4, 1.8, 3.3, 4.1 |
| 600 | After 1/256 | 1.5 to 1.8 | 1.4, 1.7, 2.4, 3.7 |

The loads differ, so the rows do not show the change's gain. In three runs at 1/64 the restarted twin used 2.5, 5.1 and 7.5 s of CPU
before it served, for snapshots that were 4, 9 and 15 s old. At 1/128 it used 2.5 to 4.8 s, and at 1/256 2.1 to 4.0.
The state had 45 to 90 MB. What the further snapshots cost a fleet with a zone down was not measured.

### Where the time goes

At 1/256, the leader's crash still missed 3 s, with 3.9 to 8.0 s on a busy machine. A temporary build logged each twin's
applied index and CPU time every 150 ms, and took a CPU profile from its start. At a load of 200 the twin got half a core, and
the site was blind without any fault, so the runs below had a raised scheduling priority. Each row is one run of 600
turbines with five crashes, four of them the leader's, at a load of 90 to 170 on 32 cores. Times are seconds from the restart.

| Build | Disk open | State restored | Entries to replay | Replayed | Ready | Values fresh |
| --- | --- | --- | --- | --- | --- | --- |
| 071b0b5d | 0.1 to 0.3 | 0.5 to 1.3 | 83 to 192 | 1.7 to 3.1 | 2.1 to 3.7 | 2.9 to 4.4 |
| The first three changes below | 0.1 to 0.2 | 0.6 | 84 to 207 | 1.0 to 2.1 | 1.5 to 2.4 | 2.3 to 3.1 |
| All four | 0.1 | 0.4 to 0.6 | 5 to 89 | 0.6 to 1.2 | 0.9 to 1.6 | 1.6 to 2.4 |

Recovery's answers and the election take about 0.1 s, beside the restore. The leader is not special: the age of the snapshot
decides, and the scenario's fixed times gave the leader the older one. Between the replay and readiness the twin applies what the
gateway had sent before it saw the link as down. The rest is the link's round trip.

| Change | Its own gain |
| --- | --- |
| Decoders are restored in parallel. They were 84% of a restore. | A state of 49 MB: 0.45 s before, 0.30 s after, twice each. |
| From the fourth entry of one job, a site uses all its workers | 588 entries: 3.5 and 3.6 s before, 2.9 and 3.0 s after, for 7% more CPU time. |
| The limit on the replay starts no snapshot during the replay itself | Not measured alone. That snapshot was about a tenth of the start's CPU profile. |
| Snapshots after 1/512 of the state, and at least 128 KiB | 0.7 s, the last two rows above. The running twins used 0.65 cores in both. |

I expected the second change to halve the replay. But a third of `Apply` is the frames of a shared block, whose codes form
one string and decode only in order. So only a shorter log helps much. The price is the disk: while a twin is down, the others
write a snapshot of this site about every 2.5 s, up to the node's limit of 32 MiB/s. No rule of recovery or verification changed.

`bench --workload maintenance-crash` with its 20 subscribers then ran alternately, on the seeds 101 to 103, at a load of 65 to 160:

| Seconds from the restart until fresh values | 071b0b5d | ea313f81 |
| --- | --- | --- |
| The follower crashes | 1.9, 2.5, 2.0 | 2.0, 2.3, 1.9 |
| The leader crashes | 3.3, 3.9, 3.7 | 1.9, 2.4, 1.9 |

On 81972ee1 the follower and the leader took 2.2 and 2.9 s, and 2.4 and 2.2 s, at a load of 50 to 65. At a load of 320 to 500 they
took 4.8 and 3.7 s, so the target of 3 s needs free cores: a start uses about 3 s of CPU time. The report's `blind_ms_max` is 1.0 to
1.5 s longer than these times, since the site is blind before the restart too.
