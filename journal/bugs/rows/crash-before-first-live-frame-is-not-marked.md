# A crash before a lane's first live frame left no uncertain gap

**Found by.** The simulation, once it looked up every skipped reading: `TestFadeUnderRandomFaults`, seed 20.

**Symptom.** Two destroyed rows lay in a `no_data` gap that was not `uncertain`.

**Cause.** A channel without a previous sample in its lane counts as having joined it, and its former lane marks the
crashes. That stayed so after backfill had brought a sample in the lane itself.

**Fix.** Such a sample ends that state.

**Tests.** `TestCrashBeforeTheFirstLiveFrameLeavesAnUncertainGap`.

**Cost and limits.** None.
