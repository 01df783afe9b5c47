# Clean restarts in quick succession stopped a site

**Found by:** an independent test of the fix for clean stops, once on real processes.

**Symptom:** With one twin dead, the other two were restarted in turn, each as soon as the other served. One of them
then waited for the dead twin.

**Cause:** A clean stop named only a witness that had reported its recovery. A peer serves up to 100 ms before that
report, so the stop named none.

**Fix:** Any voter with a recent report can be the witness. The proof uses only its count of this node's processes. The
stop logs the witness.

**Test:** `TestCleanRestartsInTurnNeedNoPause`.
