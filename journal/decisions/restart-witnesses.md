# Who vouches for a restarted replica while a site moves

All results are from the simulation and from `membership.pml`.

## The problem

The rules of recovery and exclusion were proved for three fixed voters. With moves, one was unsafe and the other stopped the site:
[an old disk trusted former voters](../bugs/cluster/replica-old-disk-trusts-former-voters.md), and
[a repair ended the exclusion](../bugs/cluster/replica-restart-during-repair-stops-site.md).

## Answers

These were compared by reasoning, and only the last was built.

| Whose answers an old disk needs | Why not |
| --- | --- |
| Its voters, and the replicas of the newest placement | The site can be moving back to the first nodes, while its voters are still elsewhere. |
| Its voters, each of which keeps a tombstone with the membership that replaced it | A retired twin takes its tombstone along. It is also a new stored format. |
| One voter that still has its member ID | That one can have been cut off during both moves, and is a quorum of the old membership with the old disk. |
| **Its voters if each still has its member ID, and otherwise every twin** | A wiped voter looks like a moved one, so an unrelated twin that is down can hold a restart back. |

That wait had three costs, which independent, model-made tests found. For a while, a removed or wiped voter was therefore excused if another was
intact and placed. That lost readings again (`replica-old-disk-excuses-retired-twin`): the other had been down during the move, and a retired twin
is no lost disk.

| Cost | Now |
| --- | --- |
| A crash during the copy to a wiped twin waited for any twin that was down. | The wiped twin's new ID is a learner in the membership, which proves that no move has taken its replica. |
| A second crash after the removal of a dead twin waited for its replacement. | The exclusion of a removed voter outlasts restarts. |
| If both other twins crash together, they wait until the replacement runs. | It stays. Their disks equal an old one and one that has missed the move to that replacement. |

## The only voter

After a restore, twins 1 and 2 can save rows before twin-3 has ever run. If twin-1 then returns on its image from before that, while twin-2 is
down, twins 1 and 3 serve without those rows. Both disks are then exactly those of a first start with twins 1 and 3, so no rule can wait in one
case and serve in the other. That loss stayed open for a while. Now the site waits in both cases.

| Option | Why not |
| --- | --- |
| The only voter waits for both other twins | No recovery with two machines. |
| The command probes which twin runs | The documented steps start the other twins after it. |
| Each start of an only voter begins an epoch, so that devices send the rows again | Two starts of one image are ordered only by wall clocks. If the earlier one wins, it has no quorum and discards the later one's data. |
| A fixed twin, computed from the topology at each start | An old disk asks another twin once the replicas have changed. |
| **A fixed twin, which the command stores, and which must also join first** | Chosen, because a loss is worse than a wait. See [the bug](../bugs/cluster/replica-old-only-voter-serves-with-third-twin.md) for the cost. |

## Promises

A promiser ignored every node but its partner, so it could not copy to a learner. Now a leader under a promise takes the responses of
learners, and nothing else from them. They count toward no quorum. A learner votes only after a joint configuration, whose end the partner
acknowledges, so the partner has every entry that those responses cover. Nothing in a report changes, so this needs no capability.

| Wrong guess | What happened | Now |
| --- | --- | --- |
| The promise can end when the joint configuration begins. | By reading: the dead twin is still a voter then, so a restart in that moment waits for it. | It lasts while the two are a quorum of both halves. |
| The floor can count every voter's log. | In 1 of 400 seeds the new voter had the longest log. Both others ignored it, so nobody reached the floor. | Under a promise, the floor is the partner's log. 1,500 seeds pass. |

## The model

`membership.pml` has five nodes, five decisions and one restart: 6.9 million states in 100 s. It fails without the rule on witnesses, and
without the promiser's ignoring of others. The one-bit logs of `exclusion.pml` cannot order two outdated replicas, which Raft's changes of
membership rely on, so it is a second model. Six decisions or repeated restarts did not finish within 100 s.
