# `watch` printed an as-of time that moved backward

**Found by.** An independent test of the clients.

**Symptom.** After a pause of 2.5 s, a stream's newest sample was printed as stale, and then its earlier ones.

**Cause.** The search for stale values could run after the subscription had applied an update, and before that was
printed.

**Fix.** It skips a value that is newer than the stream's last line.

**Tests.** `TestWatchPrintsNoValueAheadOfItsUpdate`.
