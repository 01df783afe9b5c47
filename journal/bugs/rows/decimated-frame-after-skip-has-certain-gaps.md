# A decimated frame after a skip left certain `lost` gaps between consecutive samples

**Found by:** the black-box audit on real processes (seed 5, with overflowing devices), and the simulation (capacities seeds 14200011 and 14200059). An independent, model-made test of the core found it too (`core-first-decimated-frame-after-outage-reads-as-lost`). All data is simulated.

**Symptom:** After an outage and an overflow, 47 certain gaps lay between samples of adjacent rows.

**Cause:** The loss of decimated rows is uncertain if their range has a frame length. A frame that follows a skip has none, because it can cover any time, and its range joined that of the skip.

**Fix:** Such a frame marks its own range as including delivered rows, if a channel has two samples in it. The skipped rows keep their certain gap. That is part of the capability `rough-losses`.

**Test:** `TestLossWithinADecimatedFrameAfterASkipIsUncertain`.

**Cost:** One more range in the ledger for each such frame, until backfill. Stored gaps stay as they are.
