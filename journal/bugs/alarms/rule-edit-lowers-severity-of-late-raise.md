# A late raise had the severity of a later edit

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** A critical excursion in an outage was raised as `low`, with the message of an edit that followed it.

**Reproduction:** `rule-edit-lowers-severity-of-late-raise`.

**Cause:** Former revisions kept only what evaluates readings.

**Fix:** Each revision keeps its severities and messages with their times, and a raise takes those of its reading. If backfill
moves the start of a raised excursion before an edit that lowered the severity, that start is raised instead of corrected. The
notifier posts a late raise that is more severe than the active alarm, which it had taken for the same alert.

**Rejected:** A revision for each edit of the severity would restart running delays.

**Test:** `TestLateRaiseHasTheSeverityOfItsTime`, `TestExcursionThatOutlastsAnEditInAnOutageIsRaisedWithItsHigherSeverity`,
`TestLateRaiseOfAHigherSeverityGetsAnAlertBesideTheActiveAlarm`.

**Cost:** The state has the messages of former revisions. The list shows only an alarm's newest raise, so an earlier, more severe
one is in the journal and in Alertmanager only. It needs the capability `alarm-episodes`.
