# Training failed with weights that are not numbers

**Found by.** The developers' own tests, in the [work that CI refused](../../refused-work.md).

**Symptom.** A training ended with `a weight is not a number`, and left the site without a new model.

**Cause.** Channels far from their centers, such as fast counters, have almost collinear levels. Their float32 sums are
not positive definite, and the Cholesky factor overflowed after a negative pivot.

**Fix.** A pivot below the ridge shows that the assumed rounding error was too small. The factorization is repeated with
a larger one.

**Test.** `TestRegressionSurvivesRoundingErrorsOfCollinearInputs` failed before the fix. There is no reproduction on
real processes.

**Cost.** Further factorizations, only for such sums.
