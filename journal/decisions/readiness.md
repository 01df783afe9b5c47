# What /readyz permits

## Problem

`/readyz` described one node, and operators used it to decide about another. It succeeded on all twins while the gateway
reached only one, and on two twins while the third was down. Load balancers used the same check, so it could not
become stricter.

## Options

| Option | Assessment |
| --- | --- |
| Each twin fails while a reporting gateway does not reach it | Needs no protocol change. It misses sites that the twin does not hold, and a missing third twin. One broken path would block a safe restart for good. |
| Nodes put the gateways that they reach into their reports | Chosen. Every node already hears every replica's report, so any twin can judge every site, and name the fault. |

The reports list gateways that are reached, not those that are missing, so a twin that has just started cannot look
connected. A gateway that reaches no twin is in no report, and therefore blocks nothing. The wait of 15 s after a start is gone.

The first version judged each peer by its own report. An independent test cut the path between the two followers: the
leader's `/readyz` succeeded, and its stop ended the quorum. Reports now also list the nodes that their sender hears.

A twin hears a gateway even if its answers are dropped. So the gateway flags its packets on a path whose acknowledgements
are overdue. That takes a spare bit of the first byte. A path with 80% loss still passed a probe every few seconds, so
the twin also counts the missing packet numbers.

That count began anew with each connection, whose first packet then meant no loss, and a lossy path is dialled again and
again. Carrying the count over from the gateway's last connection would not help a twin that has just restarted, which is
when `/readyz` is asked. Calling a new path broken would make `status` report one after every start. So a path has a third
state: until its received packets outnumber the missing by 5, it is neither broken nor counted. A gateway with only such
paths blocks the stop. More probes on a new path would shorten the 4 s, and were not tried.

`/servingz` ignores a site that no twin serves. Otherwise one site's outage would take every twin out of a load balancer.
