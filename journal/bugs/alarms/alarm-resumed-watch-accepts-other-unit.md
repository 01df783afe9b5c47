# A resumed watch compared its threshold with another unit

**Found by.** An independent test of alarms.

**Symptom.** A watch of `power > 5000` continued after an outage in which the channel changed from kW to MW.

**Cause.** Only the request's memory held the unit. The Go client compared the sites' units only at its start.

**Fix.** The cursor holds the unit, also across a snapshot. The client checks the unit of every site's results.

**Tests.** `TestResumedWatchRefusesAnotherUnit`, `TestWatchRefusesAnotherUnitOnAnotherSite`.
