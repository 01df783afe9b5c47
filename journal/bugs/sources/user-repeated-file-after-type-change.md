# A repeated file was stored twice after a change of type

**Found by:** an independent test of users' files.

**Symptom:** A file of 200 rows, whose last row has an exact channel's first fraction, was fed twice. Each channel had up
to 399 samples.

**Cause:** A row's digest covers each channel's type, which the first run had changed.

**Fix and test:** as for [a repeated file after an edit](known-repeated-file-after-other-channel-edit.md).
