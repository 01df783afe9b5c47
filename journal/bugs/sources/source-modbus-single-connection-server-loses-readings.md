# A Modbus server with one connection was stale most of the time

**Found by:** an independent test of [the fix for silent
addresses](source-modbus-silent-address-makes-others-stale.md), which caused it.

**Symptom:** A simulated server answered in 0.3 s, and freed its only connection 20 ms after its end. Its channels were
stale for 46 to 53 of 60 s.

**Cause:** The device reconnected for each change of its timeout, and blamed the request when the server closed the new
connection.

**Fix:** [The device's own client](source-modbus-late-response-answers-other-request.md) sets a deadline per
request, which left no stale second. A request whose connection fails is also repeated after 100 ms. With 1% of requests
dropped and a release after 50 ms, that took the stale time from between 6 and 9 s to none (one run each).

**Test:** `TestServerWithOneConnectionFailsNoHealthyRequest`.

**Cost:** A request that makes the server close its connection holds the others for 100 ms more.
