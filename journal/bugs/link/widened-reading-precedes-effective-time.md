# A slow channel's widened reading preceded its announcement's effective time

**Found by:** a review of the documents against P5.

**Symptom:** A reading that arrived after a widening, with a timestamp from before it, had the wider bound. The
announcements gave the nominal bound for its time.

**Cause:** The effective time was the oldest row of the frame that made the change, but each channel of a lane has its
own order of time. For the same reason, a widening in a frame with an old row could reach back over values of a higher
level, and a new subscriber's standing widening started only at the lane's last step.

**Fix:** Each lane keeps the effective time of its last change between each two levels. The twin repeats a widening for
an older widened reading. A widening that reaches back over a higher level announces that level, and then narrows. A
standing widening is dated from the first step.

**Test:** `TestP5WideningIsRepeatedForAnOlderReadingOfASlowChannel`, `TestP5AnnouncementsCoverEveryValueAtItsAsOfTime`
and `TestP5AnnouncementsCoverValuesFromBeforeAnUpgrade`.

**Options and cost:** Snapshot version 5 stores those times. A repeat without them would understate the bounds from
before a partial narrowing. An older snapshot lacks them, so a repeat that reaches back before its last change announces
level 7 for that past time.
