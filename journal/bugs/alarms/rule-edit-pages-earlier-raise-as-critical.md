# An edit gave an earlier raise the new severity, and notified again

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** A returned `low` alarm became `critical` with a message that no reading had met.

**Reproduction:** `rule-edit-pages-earlier-raise-as-critical`.

**Cause:** An alarm took its severity and message from the present rule, and the severity is a label of its alert.

**Fix:** A raise keeps both. An active alarm takes the edited ones once its live value has met the edited rule for the on delay,
with a `commented` event, so that watchers learn of it too. A clear or removal that follows from an edit says so.

**Test:** `TestEditLeavesTheDescriptionOfAnEarlierRaise`, `TestActiveAlarmTakesTheSeverityOfAnEditThatWouldRaiseIt`,
`TestEditOfTheSeverityKeepsARunningDelay`.

**Cost:** An active alarm whose value is stale or in the deadband keeps its former severity meanwhile. It needs the capability
`alarm-episodes`.
