# An error value of a plausible size counted as an `increase` if its window was read alone

**Found by.** A model's reading of the limits in [the decision](../../decisions/counter-steps.md#what-remains), and then a Go test with a simulated meter.

**Symptom.** A meter at 50,000 reported 65,535 for four hours, and then its total again. A read of all hours had that rise in the bound, but one of the first hour had 24,235 ± 0 instead of 8,700.

**Cause.** A read saw only the hour after its end, so it missed the fall that takes the rise back.

**Fix.** If its last rise is one step of over 1%, a read looks up to 32 days ahead for the counter's next level.

**Test.** `TestRiseThatAFallTakesBackHoursAfterTheReadIsNoIncrease`.

**Cost.** Such a read of a resting counter also reads the statistics up to its next change. An error value that no fall follows [still counts](../../decisions/counter-steps.md#what-remains).
