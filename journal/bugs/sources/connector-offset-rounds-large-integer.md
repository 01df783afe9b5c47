# An `offset` rounded an exact 64-bit integer

**Found by.** An independent test of the connectors.

**Symptom.** A counter above 2^60 with its base as the offset gave 0, 0, 256, 256 and 1024 for 1, 100, 200, 300 and
1000, with the bound 0.

**Cause.** Scaling used float64, and the small result passed the later check. The offset itself was also rounded when it
was parsed.

**Fix.** `scale` and `offset` are kept exactly. If an integer reading, or any intermediate result, reaches 2^53, the
expression is evaluated with `big.Rat`.

**Test.** `TestScaleKeepsLargeIntegersExact`. It failed before the fix. The reproduction on real processes and its
control give the right result.

**Cost.** Such readings allocate. Others take the same path as before.
