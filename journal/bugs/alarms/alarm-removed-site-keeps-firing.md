# A removed site's alerts kept firing

**Found by:** a review of the documents.

**Symptom:** They fired for 7 days, and nobody could acknowledge them.

**Cause:** Nothing ended the alerts of a site that had left the plan.

**Fix:** Its leader posts as for a site without alarms. They fire again if the site returns.

**Test:** `TestRemovedSiteHasNoAlerts`.

**Cost:** none.
