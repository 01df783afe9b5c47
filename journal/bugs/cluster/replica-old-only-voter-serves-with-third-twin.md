# After a restore, an old disk of the first twin lost what two twins had saved

**Found by.** Reading, while the [witnesses of a restart](../../decisions/restart-witnesses.md#the-only-voter) were designed. It was an expected failure.

**Symptom.** Twins 1 and 2 save rows before twin-3 has ever run. twin-1 returns on its disk from before that, while twin-2 is down. It then
served with twin-3, without those rows.

**Cause.** The only voter took the answer of any of the site's twins, and any of them could become the second voter.

**Fix.** `restore` and `recover` store the name of one other replica, preferably one that restores no site itself. The only voter needs that twin's answer, and promotes no other
before it. If the site has left that twin, all of its replicas must answer. Earlier releases ignore the key, and a directory without one chooses at its start.

**Tests.** `TestOnlyVoterOfAnOldDiskWaitsForTheTwinThatHasJoinedIt`, `TestOnlyVoterSavesNothingWithATwinThatAnOldDiskWouldNotAsk` and
`TestOldDiskAsksTheSameTwinUnderALaterTopology`.

**Cost.** A recovery with two machines needs the twin that `status` names, and no longer either one. If that twin stops before it has joined, the site
waits for it. If it is replaced in the plan, the site waits for both other twins.
