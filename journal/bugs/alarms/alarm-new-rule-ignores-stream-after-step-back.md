# A new or edited rule did not cover a source whose clock had stepped back

**Found by:** an independent test of alarms.

**Symptom:** After a step back by an hour, a rule missed an excursion 80 s after its creation or edit.

**Cause:** Only a live frame with rows ended a former revision, and refused timestamps come only by backfill. Nothing
told shore when those rows were written.

**Fix:** The device states its next position with cluster time every 10 s, while no live row follows refused ones.

**Other options:** Not built: the arrival time of backfill would apply an edit to a backlog from before it, and the
count of pending rows in the health report is too coarse to exclude one.

**What failed:** At first a statement ended a revision one stale limit after the edit. An independent test showed that this
hid an excursion of a channel that was delivered 45 s late. It now waits for the further minute, as a live frame does.

**Test:** `TestEditCoversRefusedRowsFromAStatedSpoolEndOn`, `TestSpoolEndIsStatedUntilALiveRowFollowsTheRefusedOnes`.

**Cost:** A new control message, so twins are upgraded before devices.
