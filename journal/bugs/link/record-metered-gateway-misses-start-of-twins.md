# On a link with a budget, a running gateway missed the twins' start

**Found by:** an independent, model-made checker of recorded replies. The reproduction is `record-metered-gateway-misses-start-of-twins`.

**Symptom:** After 7 minutes of downtime the twins started with clocks a day ahead, and cluster time followed them.

**Cause:** They wait 10 s for a gateway. Its handshakes, which last 8 s, had backed off to one in 20 s.

**Fix:** On a link that is needed, they back off to one in 10 s. A link that is down for those 10 s still misses the start.

**Test:** `TestHandshakesOfALongOutageLeaveNoPauseThatMissesAStart`.

**Cost:** Twice as many handshakes in a long outage, within the budget.
