# Python took a history stream that broke after a heartbeat for complete

**Found by:** an independent, model-made review.

**Symptom:** With a scripted server, a connection that broke after a heartbeat ended the stream without an error, which `read_history` took for the end.

**Cause:** `readline` of `http.client` returns the end of the response if the connection ends between two chunks.

**Fix:** The client uses `read1`, which raises an error, and then continues on another twin.

**Test:** `TestStreamThatBreaksBetweenTwoMessagesIsAnError`.

**Cost:** None.
