# Controls and names were off the screen

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** Sign out was hidden below 900 px, Acknowledge on a portrait tablet, and Add and the costs on a phone. At 1366 px
most channel names were cut.

**Cause:** Fixed widths, and a header grid without a cell for the account.

**Fix:** The header shrinks, and has two lines below 1280 px. An alarm's commands stay in view while its columns scroll.
Headings wrap.

**Test:** `TestDashboardLetsAnAccountSignOutAtEveryWidth`, `TestDashboardCutsNoNameOnALaptop`,
`TestDashboardKeepsCommandsOnANarrowScreen`, `TestDashboardFitsTrendAndCostsOnAPhone`.

**Cost:** Below 1600 px the channel table has no column for the priority, and the clock no date.
