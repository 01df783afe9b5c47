# The page blamed the link for a loss of quorum

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** When the twins returned, it read "The link to this site is down".

**Cause:** Twins without a quorum save no gateway report, and the page looked only at the reports' age.

**Fix:** It subtracts the outage that it has seen, and reads "Reconnecting". A page that is opened between the end of the
outage and the next report still blames the link; with real processes that took under 2 s.

**Test:** `TestDashboardBlamesTheQuorumForTheReportsThatItHasPrevented`.

**Cost:** A link that fails during such an outage is named up to 14 s after its end.
