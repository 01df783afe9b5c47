# A watch looked current while commits lagged

Superseded by [Three answers that are refused instead of wrong](../../decisions/refused-answers.md).

**Found by:** an independent test of the clients.

**Symptom:** With syncs of 1.1 s on both followers, a watch held `false` for a value of up to 2.9 s, and `Delay` stayed small.

**Cause:** A watch judges staleness at each entry's time, so that all watchers get the same events. `Delay` counted only from
the message's creation.

**Fix:** `Delay`, and the Python example, count from the entry's time. The manual tells other clients to do so. Events
on the replica's clock were rejected, because replicas would then differ.

**Test:** `TestWatchDelayIncludesTheLagOfTheLog`. The reproduction read the raw stream without any rule for delays, and
passes with the examples' rule.
