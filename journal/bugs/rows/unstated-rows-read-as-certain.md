# Skipped rows with old timestamps were in certain gaps until their statement arrived

**Found by:** a model-made review of the design.

**Symptom:** For a round trip after a run's first live frame, imported rows that it had skipped could read as `no_data`.

**Cause:** The frame can overtake the statement, and nothing else limits their times.

**Fix:** Until the statement arrives, the earlier gaps of the lane's channels are `uncertain`.

**Tests:** `TestEarlierGapsAreUncertainUntilSkippedRowsAreStated`.

**Cost:** Those gaps are briefly uncertain after each start that skips rows.
