# The trend did not state the length of its last window

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** A window of 1 s stood under "Mean and range per 600 seconds".

**Cause:** The windows at the ends of a range are shorter.

**Fix:** The readout states such a length.

**Test:** `TestDashboardStatesTheLengthOfAShortWindow`.

**Cost:** None.
