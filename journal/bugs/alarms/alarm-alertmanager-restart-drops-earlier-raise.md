# A restart of Alertmanager dropped an earlier raise

**Found by:** an independent test of alarms.

**Symptom:** An alarm was raised twice, and Alertmanager restarted within `group_wait`. Only the second raise notified.

**Cause:** A refresh left out the alert of an earlier raise after one successful post, but Alertmanager stores no
alerts.

**Fix:** Refreshes include it, and its 10 minutes start again after a failed post.

**Failed attempt:** Refreshing every such alert revived one that a listing had shown just before its end. Those that
only a listing has shown are still left out.

**Test:** `TestEarlierRaiseIsPostedAgainAfterARestartOfAlertmanager`.

**Cost:** Each earlier raise is posted about 10 more times.
