# A rollback to an old disk image gave saved rows new positions

**Found by.** An independent audit of recorded replies under faults.

**Symptom.** An excursion in the image's pending rows was raised again. Seeds 502094 and 520313 had repeats and a false
`lost` gap.

**Cause.** Shore remembered 8 starts, and placed a row by its boot count, which a rollback uses again.

**Fix.** A backfill segment names its start's random nonce. Shore remembers each start with the lineage of its
first segment, and each lineage's parent. After a restore, a device lists the starts from its first refilled row on. Shore
says so if the newest row that it has is of a start that the spool lacks. Losses are adjacent by position, not by index
(seed 9400376). An estimated time is ordered against a measured one by position (seed 500091).

**Tests.** `TestEachStartKeepsOnePositionOfItsOwn`, and those seeds.

**Cost and limits.** About 6 snapshot bytes per start. Replacing positions by run IDs would have needed a migration of
every alarm's state, and a total order of runs all the same.
