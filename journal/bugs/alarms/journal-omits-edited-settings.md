# The journal did not show what an edit had changed

**Found by:** independent, model-made tests of the manual and of the dashboard.

**Cause.** An event has a rule's condition, severity and message. An edit of only a delay, the deadband or the expression looked like no change.

**Fix.** With the capability `alarm-episodes`, the event's comment lists those changes. The event keeps the format that 0.5.0 reads.

**Test.** `TestJournalNamesTheSettingsThatAnEditHasChanged`.
