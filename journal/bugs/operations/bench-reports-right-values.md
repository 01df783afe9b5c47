# `bench` reported right values as violations of P1

An independent, model-made run of a fleet got 2,711 reports of P1. The 47 that could be looked up were right values, and the others were not
listed.

**Cause.** The live truth has every scan of the workload, also those that a stopped device has missed. Of the readings that it freed, it
kept each channel's newest, so a missed scan displaced the current value of a slow channel. Its margin for reads in flight was in as-of
time, which jumps at the end of an outage.

**Fix.** Subscribers publish the as-of time that they hold of each stream, and the truth keeps every reading from the least of those on. A
release takes effect 10 s later by the clock. Superseded readings of a long outage are kept if the scenario has a device fault. Every report
goes to a file.

**Result.** Two simulated sites of 8 turbines with 200 tags ran for 200 s, with a kill and a wipe of devices and an outage of 130 s. a4617861 made 8,068
reports in 2.5 million values, and this made none. That is one run each.

**Options.** Checking unmatched values after the run against the rebuilt truth is exact for P1, but would accept a point read that is
minutes behind the subscribers. Keeping a reading from before each stop of a device fails when that reading was never sent.

**Test.** `TestReleaseKeepsASlowValueWhoseNextScanWasMissed` also plants three wrong values of that kind.
`TestReleaseKeepsAReplacedValueOnlyForTheDelay`, `TestViolationLogHasEveryReport`.

**Cost.** Eight bytes per stream for each subscriber and each pending release, in `bench` and the simulation only.
