# A grant of QoS 0 was ignored

**Found by:** an independent, model-made test of the sources, on simulated data (`peer-mqtt-downgraded-qos-is-ignored`).

**Symptom:** A broker with `max_qos 0` dropped the messages of a stop, and nothing said why.

**Cause:** Each SUBACK code below 0x80 counted as the requested QoS.

**Fix:** The device warns. It stays connected, because a refusal would lose the live readings too.

**Test:** `TestMQTTBrokerThatGrantsOnlyQoS0IsReported`.

**Cost:** None. Only the broker's settings can prevent the loss.
