# Two edits in an outage repeated or missed a raise

**Found by.** The seeded simulation: seeds 15003042, 17000016 and 5017 of `TestRuleEditsUnderRandomFaults`. All data is simulated.

**Symptom.** One edit raised the live value, and a second one cleared it. Backfill that continued the excursion raised it again. In 5017 the first edit's raise stood for a later excursion, which got none.

**Cause.** Readings in transit were compared with the second edit's clear, so neither edit moved behind them.

**Fix.** That clear always moves behind them, and the first edit's raise is ordered as a single one is.

**A failed attempt.** Moving it only behind active readings passed the first seed, but 5 of 250 others then missed an excursion. With the fix, none of 400 fails its alarms.

**Tests.** `TestExcursionInTransitContinuesARaiseThatASecondEditHasCleared`, and those seeds in `TestRuleEditsUnderRandomFaultsThatOnceFailed`.

**Cost.** It needs the capability `alarm-episodes`.
