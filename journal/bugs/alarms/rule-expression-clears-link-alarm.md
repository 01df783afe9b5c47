# Rolling out an expression rule cleared the link alarm

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** In an outage, `link` was cleared and a `device` alarm removed.

**Reproduction:** `rule-expression-clears-link-alarm`.

**Cause:** A device that had only placeholders, for channels that it does not compute yet, was not supervised.

**Fix:** Placeholders count as rules in force. Without any supervised device, `link` is removed and not cleared.

The first version also dropped a shelve or suppression of `link` with the last rule. A reading of the change found that, and
`TestRemovalOfTheLastRuleKeepsTheSilencingOfTheLinkAlarm` shows it.

**Test:** `TestNoChangeOfRulesClearsABuiltInAlarm`.

**Cost:** It needs the capability `alarm-episodes`.
