# An HTTP status made all good readings bad

**Found by:** an independent test of [an unreleased fix](source-opc-da-code-of-unlisted-tag-is-ignored.md), which
caused it.

**Symptom:** After one reply with `statusCode` 200, each reading with the code 0 was `sensor_fault`.

**Cause:** 200 lies in the good range of OPC DA.

**Fix:** Outside the channels, only 192 and 216 are evidence.

**Test:** `hidden_evidence.txt` in `internal/schema/record/testdata`.

**Cost:** None.
