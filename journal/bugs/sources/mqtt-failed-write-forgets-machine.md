# After one failed write, a restart could move an MQTT channel to another machine

**Found by:** following the report of an independent, model-made review, that a channel takes whichever machine comes first after a restart. With a
working disk it does not (`TestMQTTChannelKeepsItsMachineAfterARestart`).

**Symptom:** `mqtt-origins.json` stayed missing after the disk had recovered.

**Cause:** The write was not repeated.

**Fix:** It is repeated each second.

**Test:** `TestMQTTMachineIsSavedAfterAFailedWrite`.

**Cost:** None. The same review noted that a reload does not accept a logger's new ID. That is intended, since it looks like a second machine; `filter` selects it.
