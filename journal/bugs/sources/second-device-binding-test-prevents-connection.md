# The test for a bound client ID prevented the connection

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-binding-test-prevents-connection`).

**Symptom:** A simulated broker that closes connections with another ID than `client_id` was never read. The test had
introduced that.

**Cause:** Its failure ended the attempt before the configured ID was tried.

**Fix:** With one connection, a failure is ignored. With two, it is if `client_id` is set, the first connection lasts,
and it is no timeout.

**Test:** `TestMQTTBrokerThatClosesOtherClientIDsIsRead`.

**Cost:** None.
