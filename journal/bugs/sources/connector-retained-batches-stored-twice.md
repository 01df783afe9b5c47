# A broker's restart stored the readings of retained batches twice

**Found by:** an independent test of the connectors.

**Symptom:** Two topics each retained ten readings. After the broker's restart, history had 38 samples.

**Cause:** The first delivery gave rows of one channel. The repeats arrived together and gave rows of two, whose digests
were unknown.

**Fix and test:** as for [a repeated file after an edit](known-repeated-file-after-other-channel-edit.md).
