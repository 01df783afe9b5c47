# A late change disputed no held result of another channel list

**Found by:** an independent, model-made test, on simulated data (`sources-edit-leaves-wrong-held-results`).

**Symptom:** After a restart with an added channel, 30 results with the former input stayed undisputed.

**Cause:** A start took the time of the newest held result from the spool's last files with the same channel list, and
assumed that there was none otherwise.

**Fix:** Each result before those that the start has read counts as possibly held.

**Test:** `TestLateChangeDisputesHeldResultsOfAnotherChannelList`.

**Cost:** A late change can write a dispute that covers no held result.
