# Readings with an old date were acknowledged and unreadable

**Found by:** a test of the documented limits, on real processes.

**Symptom:** A source whose clock had reset to 2020 wrote 20 rows. The device exited with status 0, and history had none
of them.

**Cause:** Reads, deletion and the expiry of models compared only timestamps with the horizon.

**Fix:** A span records the longest delay from a timestamp to its arrival, and its rows, holes and models expire that
much later. Rollups before the horizon are rebuilt from those rows. Spans that an earlier release wrote have no delay,
and expire as before.

**Options:** Keeping every span whole until its closing has expired needs no new field. But the live span of a slow lane
stays open for weeks, and would outlive the corrections and backfill of its older rows. That was not built. It can still
happen to a span that has a long delay.

**Test:** `TestReadingsWithAnOldDateExpireByTheirArrival`.

**Cost:** A few bytes per late span, and snapshot version 4. Backfill stays on disk for as much longer as it was late.
