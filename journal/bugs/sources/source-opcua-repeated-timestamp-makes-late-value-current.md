# A late reading that was amended got the present time

**Found by:** an independent test of the connectors.

**Symptom:** A reading that was 12 s late turned from Uncertain to Good under one timestamp, and was saved as a sample
of the present.

**Cause:** Every repeated timestamp selected the publish time, which is meant for servers whose timestamps never
advance.

**Fix:** A Good value that repeats a late timestamp within its lateness keeps it, plus 1 ms for the order.

**Test:** `TestLateReadingThatIsAmendedKeepsItsTimestamp`. `TestChangesUnderAConstantTimestampGetThePublishTime` covers
the other kind of server.
