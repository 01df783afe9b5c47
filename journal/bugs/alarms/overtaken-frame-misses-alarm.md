# An excursion in an overtaken live frame raised no alarm

**Found by.** The black-box audit on real processes (seed 7102).

**Symptom.** History had a reading far above the threshold, and the journal no raise. The device had been killed during
a fade, and its spool then overflowed.

**Cause.** A live frame that is widened, decimated or follows a skip was evaluated only if it had the newest rows.
Otherwise its readings waited for backfill, which never came. The [same frame](../rows/overtaken-frame-hides-lost-rows.md)
shortened a gap.

**Fix.** Such a frame adds its decisions to the timeline, unless backfill has passed it.

**Tests.** `TestOvertakenLiveFrameRaisesItsExcursionOnce`.

**Cost and limits.** A delay restarts with each such frame, and a stream without an earlier reading still waits for
backfill.
