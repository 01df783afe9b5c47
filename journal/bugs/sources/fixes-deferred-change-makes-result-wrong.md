# A computed channel held an input whose change was waiting for a slow unit

**Found by:** an independent, model-made test of [an earlier fix](fixes-one-slow-unit-makes-high-stale.md), on simulated data
(`fixes-deferred-change-makes-result-wrong`). No release had it.

**Symptom:** With a Read of 3 s, 73 of 100 replies for `power - aux` were held, fresh and wrong, and 130 of 208 samples were disputed afterwards.

**Cause:** The sender did not know that the source had a change of `aux`.

**Fix:** The source names such channels. A result that needs one waits, and has no data once that input is stale. The first version still failed in one run of two, with 10 replies. So the
assembler now holds no value of such a channel either, and the wait begins with the check and not with its deferral.

**Test:** `TestResultWaitsForAWithheldInputOrHasNoData`, `TestDeferredChangeEndsTheHeldSamplesOfItsTag`, `TestItemWaitsFromTheArrivalOfItsChangeUntilItsRelease`,
`TestWaitForAWithheldInputEndsSoonAfterItsSample`.

**Cost:** Such a result is later by the Read and up to a second.
