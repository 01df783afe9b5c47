# A twin that caught up from the log lacked statistics

**Found by.** An independent, model-made test of the operator's tools. The reproduction is
`operator-returning-twin-lacks-statistics`.

**Symptom.** After a downtime longer than `retention`, the three twins had 100, 100 and 0 samples in a window.

**Cause.** Applying the log moved the horizon faster than the sealer's rounds. Nothing compared the replicas' files.

**Fix.** The horizon does not pass the last complete round, which is stored. Replicas also compare their expired
rollups, and take the windows that they lack; see [the decision](../../decisions/expiry-waits-for-rollups.md). On real
processes, a twin that had lost the window under 0.5.0 got it back from two twins of 0.5.0 after its own upgrade.

**Tests.** `TestReplicaThatCatchesUpSealsRollupsBeforeTheirFramesExpire`,
`TestReplicasTakeTheStatisticsThatTheyLackFromEachOther`.

**Cost.** Each replica asks its peers for their manifests once per partition length, and copies once each expired file
whose name differs.
