# A frame without rows discarded a former rule

**Found by:** an independent test of the core.

**Symptom:** A device with a backlog connected over a minute after a rule's edit, and before its source's first sample.
The edited rule evaluated the backlog, which missed one excursion and raised a false one.

**Cause:** A live frame ends a former revision at its own position. A frame without rows has none, and took the ledger's
end, which precedes the backlog.

**Fix:** Only a live frame with rows ends a revision.

**Test:** `TestFrameWithoutRowsKeepsTheFormerRule`, and `TestEditOfVersion3KeepsThatVersionsGuards` for an earlier log.

**Cost:** A lane keeps the former guards until its next live row.
