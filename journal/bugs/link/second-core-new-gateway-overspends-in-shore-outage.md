# A gateway that started without shore ignored the budget

**Found by:** an independent, model-made test of the core. The reproduction is `second-core-new-gateway-overspends-in-shore-outage`.

**Symptom:** A gateway that restarted while its site had no quorum spent about 0.8 kB/s without end.

**Cause:** [The ration](limit-shore-outage-overspends-budget.md) is a share of what remained at shore's last total, and did not apply before the first.

**Fix:** It applies from the start. The gateway keeps its links' usage in a file, which stands in for the total, and takes the period from its wall clock until then.

Two fixes without a file were rejected. Assuming an unused budget spends half of it again late in the month. Assuming that only the reserve is left makes handshakes
so rare that a site could stay down for hours after an ordinary outage. A twin without a quorum knows a total, but one that is stopped sends none.

**Tests:** `TestNewGatewayKeepsTheBudgetWithoutATotal` and `TestRestartedGatewayKnowsItsUsage`.

**Cost:** About 100 writes of a small file per budget, and one a day. A crash forgets up to 1% of the budget. A gateway without the file, or with a wall clock in another period, assumes an unused budget.
