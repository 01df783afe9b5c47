# A new site did not report readings older than its retention

**Found by.** An independent test of the core.

**Symptom.** For the first 30 days, `status` did not name a device whose clock was a year behind.

**Cause.** Readings were compared with the horizon, which does not exist until the site has run for its retention.

**Fix.** Until then they are compared with cluster time less the retention.

**Tests.** `TestNewSiteReportsReadingsOlderThanItsRetention`.
