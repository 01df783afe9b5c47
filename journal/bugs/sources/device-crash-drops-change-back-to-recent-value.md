# A crash lost a change back to a recent value

**Found by:** an independent, model-made test, on simulated data.

**Symptom:** With `time_resolution`, a tag's first new change after a crash was missing, without a gap.

**Cause:** It matched an equal stored sample within the resolution, although the server had not repeated the change between them.

**Fix:** A server repeats a tag's changes up to the last stored one. Matches that end with another number than the spool
does are therefore new.

**Test:** `TestChangeBackToARecentValueAfterACrashIsNoRepeat`.

**Cost:** If the server's queue has dropped the last repeats, the one before them can be stored twice. A backlog of several
messages is only judged in a message that has the tag's next change too.
