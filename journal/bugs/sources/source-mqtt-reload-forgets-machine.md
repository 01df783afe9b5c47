# A reload let an MQTT channel move to another machine

**Found by:** a review of the connectors.

**Symptom:** In a test of the decoder, a second machine on the topic was refused before a reload and accepted after it.

**Cause:** Only standard input passed the machines' names to the next decoder.

**Fix:** MQTT does too, while the broker, topic and `filter` stay.

**Test:** `TestReloadKeepsTheMachineOfAnMQTTChannel`.

**Cost:** None. `mqtt-origins.json` has since made it last across a restart.
