# The trend threw an error, and mislabelled gaps and states

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** A space or a comma in its form threw an error, and its examples matched nothing. Readings that a cut had delayed
were "no data", and a state "code 3".

**Cause:** The form could send no pattern. History has one reason for a gap that is final and for the time after the newest
sample.

**Fix:** The form asks for names, and offers the site's own. That time is "not received yet". The readout names states.

**Test:** `TestDashboardExplainsAnEmptyTrendFormAndOffersRealExamples`,
`TestDashboardCallsNoReadingThatCanStillArriveNoData`.

**Cost:** One more request for each stream, and one for each past range that ends in such a gap.
