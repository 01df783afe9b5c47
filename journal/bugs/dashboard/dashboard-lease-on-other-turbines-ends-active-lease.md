# A lease on turbines with different bounds made the dashboard call another one ended

**Found by:** an independent test of the dashboard.

**Symptom:** After a lease on `plant/t1/x` and one on `plant/*/y`, the first row said "ended" while both were active.

**Cause:** If a decision's turbines differ, the page does not know their channels, and it let that decision end all earlier
leases of its lanes.

**Fix:** A start with unknown channels ends nothing. After an end, the row of the lane's state shows what is still leased.

**Test:** `test/announcements.test.js` of the dashboard.
