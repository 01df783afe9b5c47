# A counter's return from -1 added its lifetime total

An independent, model-made test of the last fixes let a simulated meter report -1 or -9999. The window of its return had an increase of over
5,000,000 with a bound of 0. Its reproduction is `third-negative-error-value-counts-total`.

**Cause.** Only a rise from a value of at least 0 was a jump, so nothing took the fall back.

**Fix.** A jump is a rise to over twice the magnitude of the previous value.

**Test.** `TestReturnFromANegativeErrorValueIsNoIncrease`.

**Cost.** A total below twice the error value's magnitude still counts.
