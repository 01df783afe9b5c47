# While shore was down, each gateway spent the whole remaining budget

**Found by:** an independent, model-made test of limits. The reproduction is `limit-shore-outage-overspends-budget`.

**Symptom:** In an outage of 3 minutes, probes and handshakes took a link with a budget of 220 kB to 255 kB.

**Cause:** Each gateway probed until its own count reached the budget, and that count lacked the other's bytes.

**Fix:** Without a recent total, a gateway spends a quarter of what remained as usual, and then only approaches half. That ration goes to
handshakes, and a new connection is probed without one.

Stopping at a fixed share was rejected, because only shore can bring a new total. The first fix rationed from the start, on a curve with a fixed
time constant, and made a new connection's probe wait too. An independent, model-made test found a link down for 233 s after an outage of 150 s
(`replica-metered-link-stays-down-after-outage`).

**Tests:** `TestBudgetHoldsWhileNoGatewayHearsShore` and `TestRationedLinkIsUpSoonAfterItsHandshakes`.

**Cost:** Once an outage has used that quarter, the link's return is noticed later and later.
