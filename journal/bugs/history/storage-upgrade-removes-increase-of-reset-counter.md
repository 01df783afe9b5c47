# The upgrade removed the increases of a counter that is reset regularly

**Found by.** An independent, model-made test of the fixes to history. The reproduction is
`storage-upgrade-removes-increase-of-reset-counter`. The fix of `counter-small-decrease-adds-whole-total` caused it.

**Symptom.** An expired day of a meter that counts each quarter of an hour from 0 had 36,000 kWh under 0.5.0, and no
increase after the upgrade.

**Cause.** A rollup of 0.5.0 hides its falls. One was accepted as a reset only if the rollup ended below half of its
first value, and had not doubled before.

**Fix.** Without negative values, a fall adds between nothing and the value before it, whatever it was. The rollup keeps
its increase, with the sum of those values as its bound. If the extremes show a single reset, the bound is the value after it.

**Test.** `TestExpiredUndividedRollupsWithResetsKeepTheirIncrease`.

**Cost.** The bound of a rollup with several resets is about as large as its increase.
