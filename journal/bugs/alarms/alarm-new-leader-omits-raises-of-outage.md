# A change of leader dropped raises from an outage of Alertmanager

**Found by:** a review of the notifier.

**Symptom:** Of an alarm's raises during the outage, only the last and those of the last 10 minutes notified.

**Cause:** A new leader assumed that its predecessor had posted every raise older than 10 minutes.

**Fix:** Each twin already tests the connection once a minute. A new leader now reads the journal from 10 minutes before
the outage that it has seen, or from the start if it has never reached Alertmanager.

**Other options:** Not built: a replicated position per Alertmanager needs a log entry per post, and an Alertmanager's
listing is empty after its restart.

**Test:** `TestNewLeaderPostsTheRaisesOfAnOutageOfAlertmanager`.

**Cost:** A twin that starts and becomes leader during the outage notifies of every unacknowledged raise again.
