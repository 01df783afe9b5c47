# A new or edited rule did not cover a source whose clock had stepped back

**Found by:** an independent test of alarms.

**Symptom:** After a step back by an hour, a rule missed an excursion 80 s after its creation or edit.

**Cause:** Only a live frame with rows ended a former revision, and refused timestamps come only by backfill. Nothing
told shore when those rows were written.

**Fix:** The device states its next position with cluster time every 30 s, while no live row follows refused ones.

**Other options:** Not built: the arrival time of backfill would apply an edit to a backlog from before it, and the
count of pending rows in the health report is too coarse to exclude one.

**Test:** `TestEditCoversRefusedRowsFromAStatedSpoolEndOn`, `TestSpoolEndIsStatedUntilALiveRowFollowsTheRefusedOnes`.

**Cost:** A new control message, so twins are upgraded before devices.
