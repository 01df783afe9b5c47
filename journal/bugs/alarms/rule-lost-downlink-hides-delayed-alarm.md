# A delayed alarm stayed normal without a downlink

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** A fresh value was above the threshold for 60 s, and a rule with an on delay of 5 s stayed `normal`.

**Reproduction:** `rule-lost-downlink-hides-delayed-alarm`.

**Cause:** Each one-way frame follows a gap, which restarts the delay, and no backfill closes it. Any lane with recurring gaps had
this, and so had off delays.

**Fix:** A point also times its live values across gaps. Once they have contradicted its state for a whole delay, it is
undetermined with the new cause `interrupted`, which notifies.

**Rejected:** Raising across the gaps could be false, since a missing reading can be clear. Turning undetermined at every gap
would notify of each short outage. The cause `decimated` would tell operators to add a guard.

**Test:** `TestDelayThatGapsKeepRestartingLeavesTheAlarmUndetermined`.

**Cost:** After a single gap within an excursion, the alarm can be undetermined for up to one delay. It needs the capability
`alarm-episodes`.
