# Of several raises, only the last reached Alertmanager

**Found by:** a review of the documents and the journal.

**Symptom:** That held for late raises within one poll, and for raises during an outage of Alertmanager.

**Cause:** Alerts followed only an alarm's present status.

**Fix:** The notifier also reads the journal, and posts each earlier raise that is unacknowledged. Its 10 minutes start
with the first successful post. A new leader reads the last 10 minutes.

**Test:** `TestEachRaiseBetweenTwoViewsGetsAnAlert`, `TestEachRaiseOutlastsALongOutageOfAlertmanager`.

**Cost:** The leader reads each event once per Alertmanager.
