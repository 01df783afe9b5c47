# Farm power did not say what it left out

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** It read 484, 233 and 483 MW within 7 s, and "Stale · 48 of 100" meant that 52 were omitted.

**Cause:** The label of a stale sum dropped the omission, and the heading was that of the whole farm.

**Fix:** The heading reads "Partial sum", and the label always counts the omitted turbines.

**Test:** `TestDashboardSaysWhatAStalePowerSumLeavesOut`.

**Cost:** None.
