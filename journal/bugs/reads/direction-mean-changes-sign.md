# The mean of a direction near north jumped between 358 and -2

**Found by.** A test with simulated wind directions. The dashboard showed it too.

**Symptom.** Windows and aggregates of readings from 0 to 360 had negative means.

**Cause.** Any negative minimum selected the convention from -180 to 180, and a reading near 0 can be decoded as
negative within its bound.

**Fix.** The mean takes the convention that the values exceed less.

**Tests.** `TestDirectionNearNorthKeepsItsConvention`.
