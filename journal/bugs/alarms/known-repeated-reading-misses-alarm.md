# A value that returned within one timestamp was dropped

**Found by:** a test of the documented limits, on real processes.

**Symptom:** A 0/1 signal at 10 Hz with timestamps in whole seconds had 1, 0, 0 and seven times 1. History held 3 of the
10 readings, the mean was 0.333 instead of 0.8, and the second trip raised no alarm.

**Cause:** `markRefused` took a sample that equals the last accepted one for a copy, even after other readings. It got
no tag, so history merged it and alarms skipped it.

**Fix:** A repeat is a copy only while no refused sample has followed the accepted one. That covers a quality that
returns too. The checker had the same rule, and now demands the alarm.

**Options:** Comparing with the last written sample would still drop six of the readings. Tagging every repeat would
store a sample for each poll of a source that reports an unchanged timestamp and value. Neither was built.

**Test:** `TestSampleThatReturnsWithinOneTimestampIsANewReading`.

**Cost:** A tag per such reading in backfill. No format changes.
