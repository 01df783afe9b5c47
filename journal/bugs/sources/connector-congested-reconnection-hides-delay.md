# A reconnection hid the delay of MQTT messages

An independent test of the connectors delayed the path from Mosquitto by 2.2 s and reloaded the device. Values without a
timestamp that were 2.2 s old had an age of about 0.1 s.

**Cause.** Twice the connection's shortest round trip was subtracted from each delay as the usual latency, so congestion
from the start did not count.

**Fix.** Nothing is subtracted. Keeping the shortest round trip across connections would fail at a start during
congestion. Pings no longer wait for each other, so the bound is one round trip plus 250 ms, instead of two round trips.

**Test.** `TestDelayIncludesCongestionThatPrecedesTheConnection`.

**Cost.** By calculation, messages need timestamps if the round trip to the broker exceeds 750 ms.
