# One device's import made the other devices stale

**Found by:** an independent, model-made test of limits. The reproduction is `limit-low-import-makes-normal-stale`.

**Symptom:** On 64 kbps, an import of 5,000 rows into `low` made every other device's `normal` stale for 11 to 22 s. One into `high` did that to `high` for 29 s.

**Cause:** A request limits a frame by the time in which its rows were written, so 300 kB entered the link's queue at once. No step removes a queued frame.

**Fix:** The gateway [rejects such a segment](../../decisions/late-frames.md), and sheds its lane if that would not fit at any step. It does so only for a device without guards, on a site with spare capacity.

**Tests:** `TestImportOfOneDeviceKeepsTheOthersFresh` and `TestLaneThatExceedsTheLinkIsShedAlone`.

**Cost:** The imported rows arrive by backfill, and the device counts a rejection. Until its first frame, the import's reported rate can still degrade other lanes, for about a second.
