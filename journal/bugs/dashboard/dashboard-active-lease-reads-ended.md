# The dashboard called an active lease ended

**Found by:** an independent test of the dashboard.

**Symptom:** A second lease, on another channel of the lane, turned the first one's row to "ended".

**Cause:** Any later lease announcement of a lane ended the earlier one.

**Fix:** A lease announcement ends only its own channels. Where a decision's turbines differ in their channels, the page does
not know them, and keeps the newest announcement alone.

**Test:** `test/announcements.test.js` of the dashboard.
