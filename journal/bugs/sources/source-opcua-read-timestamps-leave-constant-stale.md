# The device's Reads made a constant stale

**Found by:** an independent test of the connectors.

**Symptom:** On a server that stamps each Read, a constant had no sample after 2 s. No release had this bug.

**Cause:** The timestamps made it count as restamped, which ended the Reads and so the timestamps.

**Fix:** A restamped tag is still read, unless its timestamps come faster than Reads.

**Test:** `TestTagThatReadsRestampIsStillRead`.
