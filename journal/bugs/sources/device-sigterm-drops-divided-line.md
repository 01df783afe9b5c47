# SIGTERM dropped a divided line with status 0

**Found by:** an independent, model-made test of the sources, on simulated data (`device-sigterm-drops-divided-line`).

**Symptom:** A logger had flushed half a line, which the stopped device discarded silently.

**Cause:** The reader ended the same way within a line as after one.

**Fix:** That stop is an error, with exit status 1.

**Rejected:** Keeping its start for the next process, which may read another input and would join two halves.

**Test:** `TestStopWithinALineIsAnError`.

**Cost:** The line is still lost.
