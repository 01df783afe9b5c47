# An edit changed the message of an earlier raise

**Found by:** an independent, model-made test of the dashboard in Chromium, with simulated turbines.

**Symptom:** A row read "Ended: Oil too cold" at 90 degC, and did not say why it had ended.

**Cause:** The twins gave each alarm its rule's present message, and the page knew no reason for an end.

**Fix:** A raise keeps its message. The row compares the raise's condition with the rule's, and looks up an alarm that has left
the list.

**Test:** `TestDashboardKeepsARaisesMessageAndSaysWhichChangeHasEndedIt`.

**Cost:** One request when a row in view ends. An edit of only a delay or a deadband is named in the journal, and not in the row.
