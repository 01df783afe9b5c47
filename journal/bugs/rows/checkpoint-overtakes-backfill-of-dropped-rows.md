# Rows that arrived after a full spool had dropped them raised no alarm

**Found by.** The simulation's new draws with small spools and slow links.

**Symptom.** History had an excursion that raised no alarm.

**Cause.** The spool dropped rows whose backfill frame was in flight. The next checkpoint overtook that frame, and
closed the alarm's gap.

**Fix.** A checkpoint waits until no frame with only earlier rows is unsaved.

**Tests.** `TestCheckpointWaitsForTheFramesOfDroppedRows`.
