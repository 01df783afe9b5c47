# After two quick clean restarts, a third restart stopped the site

**Found by:** an independent, model-made test of replication. The reproduction is `replica-rolling-restart-ends-exclusion`.

**Symptom:** With one twin down, the other two restarted in turn. For a minute afterwards, a crash of one needed the dead twin's answer.

**Cause:** A clean stop ends the partner's promise, and neither new process had seen the third twin's connection close.

**Fix:** A replica that has not heard the third voter since its start renews a promise at once, if its partner reports an earlier one.

**Test:** `TestExclusionOutlastsTwoQuickCleanRestarts`.

**Cost:** A twin that is only cut off while another restarts cleanly can be excluded after 500 ms in place of a minute.
