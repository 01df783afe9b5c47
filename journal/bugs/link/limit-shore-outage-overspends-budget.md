# While shore was down, each gateway spent the whole remaining budget

**Found by:** an independent, model-made test of limits. The reproduction is `limit-shore-outage-overspends-budget`.

**Symptom:** In an outage of 3 minutes, probes and handshakes took a link with a budget of 220 kB to 255 kB.

**Cause:** Each gateway probed until its own count reached the budget, and that count lacked the other's bytes.

**Fix:** Without a recent total, a gateway's bytes only approach a quarter of what remained. The same outage now ends at 125 kB.

Stopping at a fixed share was rejected, because only a probe can bring a new total. With a half for each, the link was exhausted when it returned.

**Test:** `TestBudgetHoldsWhileNoGatewayHearsShore`.

**Cost:** With little budget left, the link's return is noticed late: 15 minutes after a simulated outage of 20, on a budget of 200 kB.
