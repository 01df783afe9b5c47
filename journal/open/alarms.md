# Alarms: what stays open, and what is no bug

## Open

- **An edit** that raises the live value can raise the same excursion again under the former rule. That came with 9f9f585,
  before which excursions in transit were missed. [A fix](../bugs/alarms/failed-alarm-lowered-threshold-repeats-raise-in-outage.md) was undone.
- **A device that a restored backup lacks** gets no `device` alarm until it registers. Neither does any device if the twins
  start empty and none returns. The twins cannot tell those from devices that were never installed.
- **An alarm that is created for the backfill of a removed channel** knows only the present revision of its rule. It can
  raise readings from a time at which the rule excluded the stream (seed 517 in `TestRuleEditsWithKnownIssues`). Each rule
  would have to keep its former revisions. Not attempted.

## No bug

- Removing a rule or a device ends its alarms and alerts. An operator asks for that, and the journal has the event.
- A guard's pattern is resolved once, and any job can remove it. The watch is then undetermined, never wrong.
- Two deployments with one site name and one Alertmanager have the same labels. The manual requires different names.
- Two restores reuse a sequence only if their cluster times differ by less than 1 ms per 1,000 events.

## Not reproduced

- Four excursions once gave seven raises across restarts, and an alarm once stayed inactive after its on delay. Five audit
  runs of 36 simulated devices, three of them with only restarts and list changes as device faults, showed neither. One
  reported a missing raise on a device with clock steps, but the journal had it at the right time. Another reported no
  `device` alarm for devices that had not registered since all twins started empty.
- Missed delayed alarms after an overflow or a wipe did not recur in the two runs with those faults. Lost rows restart a
  delay by design.
- A new site's missed excursions have a reproduction only for an added site, which is fixed.
- Differing sequences of two watchers were not examined again.

## Unconfirmed reports of independent tests

- After an upgrade from eb118ea with `kill -9`, during an outage with edits, two streams that had left a rule were raised again.
- Narrowing a device's last rule removes its unacknowledged `device` alarm.
- Restoring a backup of 20 s before raised the `link` alarm for 1 to 3 s.
- From reading: `expireSupersededValues` ignores `lag_limits`.
- `alarm-rule-created-in-outage-misses-excursions` once gave 7 raises for 8 excursions on two devices, at a load average of
  100. Five reruns passed. Its writer can skip an excursion of 0.3 s if it stalls, but that run's history was not kept.
