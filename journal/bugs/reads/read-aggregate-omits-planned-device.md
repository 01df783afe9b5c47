# A sum was fresh without a planned device

**Found by.** An independent test of the read paths.

**Symptom.** Three planned devices read 1,000 kW each, and one had never reached its gateway. The sum was 2,000 kW and
not stale.

**Cause.** Members came from the registered devices alone.

**Fix.** The selection also yields the planned devices that are not registered. An aggregate names them in `badMembers`,
and a condition and a watch's snapshot report them as undetermined. Their channel lists are unknown, so the name has the
pattern's channel.

**Test.** `TestAggregateAndConditionNameAnUnregisteredPlannedDevice`. It failed before the fix. The reproduction on real
processes and its control give the right result.

**Cost.** A sum is stale until every planned device that its pattern matches has connected once, even one that turns out
to lack the channel.
