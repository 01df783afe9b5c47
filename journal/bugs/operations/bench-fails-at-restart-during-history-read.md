# `bench` failed if a twin restarted while it read history

**Found by:** `TestFleetChangesOnline` on a busy machine, where the test's restarts overlapped the comparison of history.

**Symptom:** `compare the history of wtg0006: internal: protocol error: incomplete envelope`.

**Cause:** `bench` reads each replica directly, and waits while it is unavailable. The library reports a connection that breaks
within a stream as `internal`. The Go client already treats that as unavailable.

**Fix:** So does `bench`. An error that a twin sends still fails the run, and every sample is still compared.

**Test:** `TestBrokenStreamIsUnavailableButAServerErrorIsNot`.
