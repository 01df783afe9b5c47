# The controller that places replicas

## Problem

`apply` placed replicas by count, although one site can have 600 turbines and the next one. A new twin got all of its
replicas at once, and a dead twin left its sites with two until somebody edited the plan.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Where a placement lives | In a revision, or beside it | Beside it, with its own version. No twin holds the authority's key, and a rollout must not move replicas back. |
| What it holds | Exceptions from the plan, or every site | Every site. With exceptions, `apply` would still move a third of the fleet at once for a new twin, and could put replicas back on a lost one. |
| How a replica moves | New code in the controller, or the leaders' present reconciliation | The latter. It already adds a learner, swaps by a joint change, and keeps a whole copy of history. The controller names twins and cannot touch the list of nodes, so it cannot waive an answer in a recovery. |
| Fencing | The catalog's leader decides alone, or commits | It commits, against the version that it saw. A paused former leader then changes nothing. |
| Load | Time spent in `Apply`, or readings a second | Readings. Times vary with the machine's other work, and so would the placement. The rate falls slowly, or a regional outage would move replicas twice. |
| An outage | A zone's label, or a count of silent twins | Both. The zone limit keeps a replica in its zone when there are three. Two silent twins stop replacement whatever their labels, since plans without zones have outages too. The cost: two independent deaths need `drain`. |
| Progress | A list of moves in the catalog, or the sites' reports | Reports. A copy is a named twin that does not vote yet, so a new leader needs no state, and a restore's copies count against the limit too. |
| Usage | In the reports every 100 ms, or on request | On request, every 30 s. Changing numbers would keep idle sites' reports awake. |

A decision for 1,000 sites on six twins takes 5 ms (`BenchmarkDecide`, on a busy machine), once a second on one twin.
On real processes, a fourth twin took 207 of 900 replicas of 300 empty sites within a minute, and nothing moved in the next.
Under 200 simulated turbines, the drain of the leader and the replacement of a killed one blinded nobody; `high` lagged by at
most 1.24 s, and history was complete. One run each, with `replace_after: 5s`.

## What else assumed the plan's placement

- A gateway knew only its site's planned twins. After three replacements and a restart it would find none, so it now lists
  all. It dials that list again only when it changes, since each handshake crosses the link.
- A gateway learned of a move with the revision. Without one it took up to 5 s, in which a small site can move three times, and
  behind a firewall it never reaches the new twin. Twins now announce a placement at once, and a site moves on only once its
  gateways reach the remaining replicas.
- A backup directory asked only the planned twins for a site.
- `apply` warned of a lost quorum by the plan's replicas. It now also asks before two undrained twins are removed.
- Two twins with different placements could each have been a new site's first replica. Creation now needs equal versions.
- Each topology woke every idle site. A placement wakes only those that move.

The first real-process test balanced five twins in 0.6 s, faster than the controller can: its sites were a second old, not
yet placed, and had followed the plan. It now waits for the placement, and requires a move for `load`. Then nothing moved: the twins
shared a disk that was above the limit for balancing, with its reserved blocks counted as used. Equal disks fill together in
a real fleet too, so a move for load now only has to leave its target no fuller than its source.
