# Refused timestamps after a lost live row hid an excursion

**Found by:** capacity seed 7000002, after a change of the gateway had moved its timing.

**Symptom:** Of three excursions within one timestamp, two were raised.

**Cause:** A backfill frame of only refused readings was [ordered by a guess](refused-rows-after-lost-live-row-repeat-alarm.md),
before a live raise. The next frame was ordered rightly after it, so no clear separated its excursion from that raise.

**Fix:** When a frame moves the order forward, the last clear of the guessed readings is repeated there. That frame's raises are
marked as possible repeats.

**Test:** `TestRefusedRowsAfterDroppedLiveRowsRepeatNoAlarmUnmarked`.
