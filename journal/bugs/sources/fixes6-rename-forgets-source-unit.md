# Renaming a scaled channel ended its check of the unit

**Found by:** an independent, model-made test of the connectors, on simulated data (`fixes6-rename-forgets-source-unit`). 0.5.0 has it too.

**Symptom:** A channel with `scale` 0.001 was a `sensor_fault` after its tag went from W to kW. Under a new name it gave a good 0.005 kW for 5 kW.

**Cause:** The saved source unit was found only by the channel's name.

**Fix:** A new name takes the unit of one that is no longer listed, and had the same address and conversion.

**Test:** `TestSourceUnitOutlastsARename`.

**Cost:** None.
