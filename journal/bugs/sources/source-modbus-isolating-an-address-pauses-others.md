# Isolating a silent Modbus address paused its neighbours for 1.8 s

**Found by:** the review of [a fix for slow blocks](source-modbus-slow-block-makes-all-stale.md).

**Symptom:** In virtual time, with 80 registers, a neighbour had no sample for 1.8 s. With the link's delay, `high` is then stale.

**Cause:** After the first timeout of 1 s, each of seven halvings cost another of 100 ms.

**Fix:** An unanswered half is split in five, which isolates one of 125 registers in four steps. A request that gets
an exception is still halved.

**Test:** `TestSilentAddressMakesNoOtherChannelStale`, which allows 1.6 s.

**Cost and limit:** More small requests until the next merge, within 10 s. Each further silent address adds timeouts.
