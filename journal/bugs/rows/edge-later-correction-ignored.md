# The earlier of two distant corrections won

**Found by:** an independent test of the device package.

**Symptom:** A sample was corrected to 20 and, 33,000 rows later, to 30. History returned 20.

**Cause:** A read kept 16 bits of the spool index of a correction, and ordered two by their signed difference.

**Fix:** It keeps 48 bits and compares them directly. The stored tags always had the whole index, so existing history
reads right too.

**Options:** 32 bits would fail after 25 days at 1,000 rows a second. 64 bits would add another 8 bytes to each sample
of a read.

**Test:** `TestP3MergeKeepsOneSamplePerReading`.

**Cost:** A sample takes 40 bytes during a read instead of 32.
