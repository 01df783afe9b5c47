# "Extend…" shortened the time out of service

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** Two days became 8 hours.

**Cause:** The command replaces the end, and the dialog always proposed 8 hours.

**Fix:** It proposes 8 hours more than remain.

**Test:** `TestDashboardExtendsTheTimeOutOfService`.

**Cost:** None.
