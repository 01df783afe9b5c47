# One token's subscriptions could starve a node

**Found by.** A review of the journal, confirmed on real processes.

**Symptom.** With `GOMAXPROCS=2` and 1,000 JSON subscriptions of 160 simulated streams each, point reads took up to 2.0,
2.4 and 3.1 s in three runs of 15 s, and 7 to 13 of them failed.

**Cause.** Every subscription was runnable at once, and Go's scheduler has no priorities.

**Fix.** A subscription builds and encodes each message in its token's turn. In three alternating runs, the slowest read
took 0.02, 0.04 and 0.14 s, and none failed.

**Tests.** `TestSubscriptionsOfOneTokenUseHalfOfTheCores`.

**Cost and limits.** The flood received 95 to 386 MB instead of 181 to 377 MB, on a busy shared machine. Writing to the
socket is outside the turn, because it can block.
