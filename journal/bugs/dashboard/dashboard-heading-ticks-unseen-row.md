# The heading's box ticked rows that were out of view

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** An unseen critical alarm was acknowledged with a screen of low ones.

**Cause:** The range ignored the headings' height, rounded up, and began at the top of the list.

**Fix:** It has the rows whose middle is on the screen at the click. The first fix computed them at rendering, which is up to 200
ms behind a scroll; the test showed that.

**Test:** `TestDashboardTicksOnlyTheRowsInView`.

**Cost:** Rows above the viewport are no longer ticked.
