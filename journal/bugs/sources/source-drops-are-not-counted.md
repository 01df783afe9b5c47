# A lost MQTT session, and OPC UA messages that a crash cost, were not counted

**Found by:** an independent, model-made review of the promises.

**Symptom:** A broker that had lost the device's session, or a server without the messages that a crashed device had not acknowledged, left `sourceLosses` at 0.

**Cause:** Nothing compared the broker's Session Present flag with the device's state, and a crash forgot the sequence numbers.

**Fix:** Each counts as one loss. The device saves the sequence numbers before it acknowledges. They serve only the count, so an outdated file skips no message.

**Test:** `TestMQTTSessionThatTheBrokerHasLostIsCounted`, against Mosquitto, and `TestMessagesThatTheServerHasDroppedAfterACrashAreCounted`.

**Cost:** Up to two small synced writes a second. The count can include a session or a message of which nothing is missing. [Other drops](../../open/sources.md#drops-that-are-not-counted) cannot be seen.
