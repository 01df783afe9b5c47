# A counter of uneven batches had its large ones in the bound

**Found by.** An independent, model-made test of 3b03bdaa, which caused it, with simulated meters.

**Symptom.** An exact, monotonic counter rose by batches of 1 to 300. Its hourly bounds added up to 1,800 for an increase of 5,526, where they had been 0.

**Cause.** A rise of over 1% of the value was compared only with the rise before it. So 300 after 1 looked like a replaced meter.

**Fix.** It must also be 100 times the largest step from a rest that the read has counted. The four such counters of that test have their former bounds again.

**Rejected.** A larger factor after any rest would miss the replacement of a meter that updates every quarter of an hour. The largest of all rises would miss that of an idle wind turbine's.

**Test.** `TestUnevenBatchesKeepExactIncreases`.

**Cost.** A replaced meter's difference is an increase up to 100 times the largest batch. A batch that is over 100 times all earlier ones of the read is still in the bound.
