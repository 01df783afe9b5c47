# Two error values before a 0 counted as an `increase`

**Found by.** An independent, model-made test of the fixes to history.

**Symptom.** A meter at 50,700 reported 2^31, 2^31, 2^32 - 1, 0 and its total again. The hour had 4,294,967,895 ± 0 instead of 600.

**Cause.** The jump and the rise went into the bound only if the next fall returned to the total. A fall to 0 made the read forget them,
and take the error value for the total.

**Fix.** Any fall puts them into the bound, and keeps the total before the jump, so that the return to it is in the bound too. Only reads change.

**Wrong guess.** Doing so after every jump failed seed 12 of `TestWindowsAgreeWithAPlainReferenceBeforeAndAfterTheirSamplesExpire`: a counter
can double across a gap, and then be reset. After such a jump, the bound grows only once the total returns.

**Cost.** A counter that doubles in one step, and is reset within an hour before it doubles again, has that step and the rise in its bound.

**Tests.** `TestTwoSimilarErrorValuesBeforeAZeroAreNoIncrease`. `TestSequencesOfZerosAndSimilarErrorValuesAddNoIncrease` restores the 60 seeds
with the error value 2,147,483,647, of which seed 2 showed this bug.

Seeds 7 and 19 showed [another bug](rise-between-lasting-error-values-counts.md).
