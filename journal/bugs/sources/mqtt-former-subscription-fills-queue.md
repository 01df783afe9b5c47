# A former topic filter filled the broker's queue

**Found by:** an independent, model-made test of the sources, on simulated data
(`mqtt-former-subscription-fills-queue`).

**Symptom:** With `client_id`, messages of an earlier filter displaced the device's own during a stop.

**Cause:** A persistent session keeps its subscriptions, and the device never unsubscribed.

**Fix:** `mqtt-origins.json` has the session's filter, and a connection with another one unsubscribes from it.

**Test:** `TestMQTTFormerFilterDoesNotFillTheQueue`.

**Cost:** A filter that an earlier release has left behind is unknown, and stays.
