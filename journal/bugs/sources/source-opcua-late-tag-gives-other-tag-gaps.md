# A late tag removed a punctual tag's held samples

**Found by:** an independent test of the connectors.

**Symptom:** Beside a tag that was always 2 s late, 23 s of history had 33 gaps.

**Cause:** The difference between the two latencies looked like scans that had arrived together, of which a sampling
server misses some.

**Fix:** A punctual change is not compared with a late tag whose changes arrive regularly.

**Test:** `TestLateTagLeavesNoGapInAPunctualOne`.
