# With `time_resolution`, a crash stored changes twice

**Found by:** an independent, model-made test of the sources, on simulated data (`device-crash-repeats-moved-samples`).

**Symptom:** After 20 crashes, 13 to 22 of 420 changes had two samples.

**Cause:** A republished change was compared after the resolution had moved it, up to two resolutions from its first
copy. A held sample nearby defeated the match too.

**Fix:** A change from before the session is compared at its own timestamp, with the equal samples within one
resolution. A stored sample cannot match two consecutive changes. A match still sets the value that is held.

**Rejected:** Comparing only the changes of republished messages left 9 to 17 repeats with node-opcua.

**Test:** `TestRepublishedChangeIsSkippedWhereverTheResolutionHasMovedIt`.

**Cost:** With a resolution above half the interval, one sample of a constant `cyclic` tag can still be matched with its
neighbour.
