# Alarms: what stays open, and what is no bug

## The dashboard after a loss of quorum

A page that is opened between the return of a quorum and the next gateway report, for 1 to 2 s, says "Link down"
(`TestDashboardThatOpensAfterALossOfQuorumBlamesNoLink`). Its values are rightly stale. The replies equal those after a cut of the link, so the page alone cannot tell.
These options were compared by reading, and none was built.

| Option | Why not |
| --- | --- |
| Take the absence of the `link` alarm as evidence | A site without rules, with slow channels or with only a lost downlink lacks it too. |
| Take a young term as evidence | A change of leader during a real cut would then blame the twins. |
| Name no cause in a page's first seconds | Each page that is opened during a real cut would name it late. |
| A new field with the time for which the replica had no quorum | It is exact, but extends the API, and a restarted twin does not know that time. |

## No bug

- Removing a rule or a device ends its alarms and alerts. An operator asks for that, and the journal has the event.
- A guard's pattern is resolved once, and any job can remove it. The watch is then undetermined, never wrong.
- Two deployments with one site name and one Alertmanager have the same labels. The manual requires different names.
- An excursion while a device was out of service is raised, as late, if its backfill arrives after the return to service. It is true, and errs towards a page.
- Two restores reuse a sequence only if their cluster times differ by less than 1 ms per 1,000 events.

## Failing seeds

| Seed | Finding |
| --- | --- |
| 5029 of the alarms: two excursions raise nothing | A recovery returns to a state from just after the rule's creation, before any reading. Backfill then has readings that are dated ten years earlier, and that precede each live row. They equal readings from before the rule, which raise nothing. |
| 17000182 of the rule edits: a clear is not justified | The checker. An excluded alarm is cleared in the millisecond of the edit that includes its stream again. That edit applies only afterwards. |

## Not reproduced

- Four excursions once gave seven raises across restarts, and an alarm once stayed inactive after its on delay. Five audit
  runs of 36 simulated devices, three of them with only restarts and list changes as device faults, showed neither. One
  reported a missing raise on a device with clock steps, but the journal had it at the right time. Another reported no
  `device` alarm for devices that had not registered since all twins started empty.
- Missed delayed alarms after an overflow or a wipe did not recur in the two runs with those faults. Lost rows restart a
  delay by design.
- A new site's missed excursions have a reproduction only for an added site, which is fixed.
- Differing sequences of two watchers were not examined again.

## Reports that are no loss and no wrong answer

| Report | Finding |
| --- | --- |
| After an upgrade from eb118ea with `kill -9`, two streams that had left a rule were raised again. | That build was no release, and its alarm state is now refused. |
| Narrowing a device's last rule removes its unacknowledged `device` alarm. | That alarm says only that the device's alarms are undetermined, and it has none left. The journal has the raise and the removal. |
| Restoring a backup of 20 s before raised the `link` alarm for 1 to 3 s. | It is true: no stream has a live value until its device has registered in the new epoch. |
| `alarm-rule-created-in-outage-misses-excursions` once gave 7 raises for 8 excursions, at a load average of 100. | Three more runs at a load of about 100 gave 8 of 8 on all six devices, as did five before. Its writer can skip an excursion of 0.3 s if it stalls. |

## Seen once

One run of `second-shore-escalated-raise-corrected-to-earlier-edit` waited 60 s for the critical raise of an excursion that two edits had met
during an outage. It did not recur in nine runs, and was not traced. It could be a missed page.

One audit of 60 devices (seed 71) found no `device` alarm for a silent device in three requests within a second, after a wipe of all twins. It was not run again, and
fits [a fault of that check](../bugs/alarms/audit-counts-silence-from-a-lost-epoch.md).
