# The Journal omitted the true times of a short outage

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** A late raise had no "happened" and no end, and a correction read as if the wrong time were the true one.

**Cause:** The true time appeared only after a delay of 10 s. No event follows a late raise that is already over.

**Fix:** It appears from 1 s, and always in a correction. Such a raise says "already cleared"; the journal does not hold the
time of that.

**Test:** `TestDashboardJournalHasTheTrueTimesOfAShortOutage`.

**Cost:** None.
