# A Read from a server's cache confirmed a value up to the present

**Found by:** a review of the journal and the documents.

**Symptom:** A server that polls its controller every 3 s, or has stopped polling, had held values that were fresh
without evidence.

**Cause:** The Read asked for no timestamps, although the server timestamp says when the value was last known to be
right.

**Fix:** Once that timestamp has advanced three times without a change, the value is held only up to it. Some servers
never advance it, and their constants would otherwise have no value.

**Test:** `TestValueIsHeldOnlyUpToTheLastPollOfTheServer`.

**Cost:** the server's polling period counts toward the age of held values.
