# A restart during an on delay withheld the alarm for hours

**Found by:** an independent test of the core.

**Symptom:** With the link up, a device restarted cleanly 6 s into an excursion of 20 s on a slow `normal` channel. The rule's
delay was 12 s. The raise came only at the next restart.

**Cause:** Rows of other lanes lie between a lane's last row of one start and its first of the next. Only a checkpoint
shows that they hold none of its samples, and the next one came with the next spool file, after up to 4.5 hours.

**Fix:** A device sends a checkpoint once all rows before each lane's first are saved. Closing the gap on shore was rejected:
in a start that shore has not seen, the channel can have been in another lane.

**Test:** `TestCheckpointFollowsTheFirstRowOfASlowLane`.

**Cost and limit:** Up to three more messages per start. The raise still waits while any lane has older rows to backfill.
