# "Last heard" hid a silent source

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** It read 3.5 s after 88 s without a reading.

**Cause:** It was the age of the device's last message of any kind.

**Fix:** The column shows the age of the readings first, and a stale turbine says since when it has none.

**Test:** `TestDashboardSaysSinceWhenASourceIsSilent`.

**Cost:** None.
