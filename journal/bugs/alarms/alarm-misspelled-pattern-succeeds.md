# The alarm journal and alarm actions accepted a misspelled pattern

**Found by.** An independent test of alarms.

**Symptom.** `alarm journal s/T2/x` showed no raise, and `alarm unsuppress` succeeded but left that device suppressed.

**Cause.** The journal never resolved its patterns, and an action failed only if all of them together selected nothing.

**Fix.** The API refuses each pattern that matches no present or former stream, and no device's own alarm.

**Tests.** `TestAlarmJournalAndActionsRefuseAMisspelledPattern`.
