# A connection that closed during CONNECT selected MQTT 3.1.1

**Found by:** an independent, model-made review.

**Symptom:** With a scripted broker, one closed connection left the session on 3.1.1, which hides the retain flag.

**Cause:** A broker can refuse version 5 that way, and one that restarts looks the same.

**Fix:** The client tries version 5 again once the broker has accepted 3.1.1.

**Test:** `TestOnlyABrokerThatClosesEachConnectionOfVersion5SelectsTheOlderVersion`.

**Cost:** Four connections instead of two to a broker that lacks version 5.
