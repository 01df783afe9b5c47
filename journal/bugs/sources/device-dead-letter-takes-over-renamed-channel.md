# A dead letter took over a renamed channel

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-dead-letter-takes-over-renamed-channel`).

**Symptom:** After a rename, a forecast that had been set aside was stored as a reading, and every real message was
refused.

**Cause:** A channel's topic was saved under its name, and dead letters were read first and could choose the topic.

**Fix:** A topic and the identities survive a rename. A dead letter chooses no topic, machine or source unit: unless the
settings state them, its file waits until a live message has.

**Rejected:** Taking them after a grace period: a slow channel would still get the stray message.

**Test:** `TestDeadLetterDoesNotTakeOverAnEditedChannel`, `TestDeadLetterWaitsUntilALiveMessageHasChosenTheMachine`.

**Cost:** Such dead letters stay on disk while their publisher is silent.
