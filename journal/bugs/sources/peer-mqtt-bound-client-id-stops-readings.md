# No reading arrived from a broker that binds the client ID

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-mqtt-bound-client-id-stops-readings`).

**Symptom:** With `use_username_as_clientid`, the device reconnected every 2 s. `probe` erased its queue.

**Cause:** The second connection took over the first one's session, and its Clean Start discarded it.

**Fix:** With a user or a certificate, the client first connects under a random ID without Clean Start. A present
session shows the binding and stays intact. The device then keeps one connection, and `probe` refuses to listen.

**Rejected:** Detecting the takeover after it has happened loses the queue at each start.

**Test:** `TestMQTTBrokerThatBindsTheClientIDKeepsItsQueue`, in both protocol versions.

**Cost:** Up to two short connections per start. On such a broker, messages without a timestamp need `time_format:
arrival`, which the error names.
