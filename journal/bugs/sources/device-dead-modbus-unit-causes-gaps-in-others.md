# A silent Modbus unit caused gaps in the others

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-dead-modbus-unit-causes-gaps-in-others`).

**Symptom:** A healthy unit had 502 of 600 samples. It now has 591.

**Cause:** Each address of the silent unit got its own attempt with the full second.

**Fix:** A unit that answers nothing gets one such attempt per minute.

**Test:** `TestDeadUnitRarelyHoldsAnotherForATimeout`.

**Cost:** A unit that returns slower than before can take a minute to be found.
