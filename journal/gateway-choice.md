# Leaving a gateway that is cut off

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
