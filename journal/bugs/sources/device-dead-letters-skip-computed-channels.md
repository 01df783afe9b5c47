# Postponed dead letters gave no computed results

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-dead-letters-skip-computed-channels`).

**Symptom:** With a wildcard topic, their inputs reached history and their results did not. Postponing them had
introduced that.

**Cause:** The live message that chose the topic was written first, so each dead letter had a backward timestamp.

**Fix:** That message's records wait until the first file of dead letters is written.

**Test:** `TestDeadLetterWaitsUntilALiveMessageHasChosenTheMachine`.

**Cost:** None. Later files, and those whose inputs have several topics, can still follow live messages.
