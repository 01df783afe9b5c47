# A crash after a change of priority left a certain gap

**Found by.** Independent test of the core.

**Symptom.** A channel moved to a lane without frames, and its device was killed. The gap across that crash was not
`uncertain`.

**Cause.** A channel that had joined a lane got no crash range there, because that made false gaps among the samples of
its former lane.

**Fix.** It gets a range that only marks the gaps that are there anyway.

**Tests.** `TestCrashOfAChannelThatJoinsALaneLeavesAnUncertainGap`.

**Cost and limits.** Other pauses of that channel since its last live value are `uncertain` too.
