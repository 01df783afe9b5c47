# Leaving a gateway that is cut off

The rule for leaving is superseded by [Leaving a gateway that is half dead](gateway-progress.md).

## The problem

A device left a gateway only when it fell silent. One that was cut off from shore kept sending heartbeats, so every device
stayed stale although the standby's link was up. The simulation could not have shown it: it had its own, simpler rule.

## Options

| Design | Verdict |
| --- | --- |
| Try the standby whenever the link is down | In a real outage 600 devices would switch back and forth, with a handshake each time. |
| The standby announces its link state unasked | A paused standby's last word stays "up". And a device of another version would fail on that message before it could read why it is refused. |
| **The device asks the standby, only while its own gateway reports the link down** | Chosen. The gateway keeps no state for it, and a paused one does not answer. |

The device switches after 400 ms of positive answers, because two gateways notice a common outage at slightly different times.
The rule moved into `session.GatewaySelector`, which real devices and the simulation both run.

## Result

On real processes with 600 simulated turbines, `high` reached a lag of 2.8 s: 1.5 s until the gateway declares the link down,
0.4 s of answers, and the way of the frames. Before, it was stale for the whole cut.

## A site on two gateways

The audit saw `high` at 11 s for 82 of 300 devices after a twin was killed at 150 kbps, and above 2 s for 17 s after 150
devices restarted. I expected the order of repairs, or a lost estimate. The gateways' logs in virtual time showed something
else: both had devices. A device that restarts takes the first gateway that answers, and a new epoch closes each
connection twice, so either event splits a site, and nothing ever joined it again. The audit's logs of those two runs are
gone, so for them the cause is inferred; its 82 devices fit a smaller gateway.

Each gateway then measures its own packets and takes them for its share of the link. On a link of 150 kbps the two
estimates added up to between 113 and 314 kbps, because a probe of one succeeds at the other's cost. The kill of the twin
only supplied a disturbance. In the model site, with 300 turbines on 150 kbps and a twin killed 15 s into the fade:

| 30 seeds | `high` stale, % of the time | Mean of the worst lag | Worst lag |
| --- | --- | --- | --- |
| One gateway | 0.07 | 2.2 s | 3.0 s |
| 20 to 150 devices on the other | 3.2 | 4.2 s | 13.4 s |

| Option | Verdict |
| --- | --- |
| The smaller gateway always adopts the larger one's estimate | Much worse: 23% stale, against 1.7%. The likely cause is that it learns of a fade seconds late, and keeps the queue full meanwhile. |
| The smaller gateway sends its devices away | A device that cannot reach the other would be dark. |
| **A device moves to a standby that has at least as many devices and reaches shore** | Chosen. It also restores one order of priorities for the site. |

The device's own gateway counts it, so every move increases the sum of the squared counts, and a tie needs no rule.
Queries double their interval from 0.1 to 10 s after each change of the connections: devices that reconnect together
gather within a few heartbeats, before they have used the link. After a failover a device stays for 10 s, or a fault of
its own path would make it switch at every answer.

| Whole system, 300 turbines on 150 kbps, seed 301 | Before | After |
| --- | --- | --- |
| Half of the devices restart: worst `high` lag; stale for | 7.2 s; 5.6 s | 3.0 s; 1.4 s |
| `recover` with 3 s of downtime: worst `high` lag | 18.1 s | 14.0 s |

Of those 14 s, 6.5 pass before the link is up again. The rest is bytes: each device registers, learns of the new epoch, waits a
second and registers again, and then sends its bindings and keyframes. By estimate, one registration instead of two would save 3 s.

Devices that can reach only the smaller gateway still split a site, which is then stale for 1.7% of the time in the case
above. It was 2.6% while a gateway that heard nothing sent 14 kbps of empty packets past its pacer. That exceeded the share
of a gateway with two devices, and fits the audit's report of one that saved nothing for 20 s on 40 kbps.
