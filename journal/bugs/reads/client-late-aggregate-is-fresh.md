# A delayed aggregate was fresh

**Found by.** An independent test of the clients and connectors.

**Symptom.** With replies delayed by 5 s, the Go client gave a `high` sum an age of 0.08 s.

**Cause.** `GetAggregate` returned the reply as it was, whereas values and conditions add the time since the request.

**Fix.** The client adds that time to `maxAge`, subtracts it from `freshFor`, and sets `stale` when none is left.
`staleMembers` stays as the twin computed it, since the reply has no age per member. `GetOverview` still returns the
twin's figures unchanged.

**Test.** `TestP2DelayedAggregateIsAged`. It failed before the fix. The reproduction on real processes and its control
give the right result.

**Cost.** None.
