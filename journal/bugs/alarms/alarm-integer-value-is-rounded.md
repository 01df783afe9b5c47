# An alarm gave a rounded integer with the bound 0

**Found by:** an independent test of alarms.

**Symptom:** A fault word of 2^60 + 1 read `1.15292150461e+18 ± 0`.

**Cause:** The value is a float, and alerts rounded both it and the bound again.

**Fix:** From 2^53 on, the bound covers the rounding. Alerts round nothing.

**Test:** `TestBoundOfARaiseContainsALargeInteger`, `TestAlertDoesNotRoundItsValueOrBound`.

**Cost:** The low bits of such a word are only in the live value and in history.
