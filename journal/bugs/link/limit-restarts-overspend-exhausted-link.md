# Gateway restarts spent an exhausted link beyond its budget

**Found by:** an independent, model-made test of limits. The reproduction is `limit-restarts-overspend-exhausted-link`.

**Symptom:** Twelve restarts took a link with a budget of 300 kB to 343 kB.

**Cause:** A new gateway dialed its first link at once, although another could have brought the total.

**Fix:** It waits for that total for up to 10 s, while a link without a budget has not failed. The same restarts now spend 9 kB.

**Test:** `TestNewGatewayDialsALinkWithABudgetOnlyAfterTheWaitForATotal`.

**Cost:** If the link without a budget is down, a new gateway dials the other up to 10 s later.
