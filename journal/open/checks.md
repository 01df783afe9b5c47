# Gaps in the project's own checks

| Gap | State |
| --- | --- |
| `TestDashboardFollowsTheDemoActions` must see states that the demo ends by itself, such as a link cut of 15 s. | It missed one in 2 of 10 runs at load averages of 150 to 380 on 32 cores. |
| The flood test needs a quorum read within 1 s, and the training test a model within 60 s. | Both need free cores, so `.ci/run` runs no other group beside them. Not changed. |
| A destroyed reading needs no gap if its time has a sample, or if it was on a replaced disk and its neighbours are an interval apart. | No gap can hold a sample, and [nothing records](rows.md) the second case. |
| With repeated timestamps and a replaced disk, a `lost` gap may lie 5 s beyond the samples around the loss. | Shore knows only the range of the refused times. 5 of 60 seeds had such a gap. |
| A pending row whose time is out of order with the accepted ones may read `no_data`, and a device with estimated times has only some skips looked up. | A position does not give such a time, and the checker learns estimates after the run. History must have the rows then. |
| While cluster time lags, and for 2 s of heartbeats after it, ages count from the write. Skips of a device that stamps its own rows are checked after a lag only in `combinations_test.go`. | Against a time that lags, a late row looks punctual. |
| P4 is not checked after a restore with a lost device disk and slow clocks. The last row need not be live after a restore with clocks ahead. | Neither can hold. |
| Lag and interruptions are checked only on a lossless link of 4 Mbps, from 10 s after a fault. | P2 allows more lag after a lost repair or a drop of the rate. |
| An estimated time is bounded only if no clock was wrong. | Otherwise it is a guess. |
| No simulation deletes expired spans or runs history's maintenance. | Runs cross the horizon, but a span is kept for an hour of uptime. Not attempted. |
| After a restore, `bench` does not look up a held value's bound in the log. | The restore destroys that log. The bound was checked on arrival. |
| `bench` counts an internal error of its plain HTTP reader as a failed request only. | Not attempted. |
| Random faults seldom find a vote after a rollback, or an ignored checkpoint. | The planted-bug test requires both, and fixed seeds cover the checkpoint. Not changed. |
| `.ci/run` runs only the seeds of the fuzz targets. | A random search would fail on unrelated changes. |
| Modbus replies have no fuzz target. | Not attempted. |
| `.ci/run` runs no fault test with a race-detector binary. | Run once with `GOFLAGS=-race GORACE=log_path=FILE`: 13 tests, 11 minutes, no race. The training test missed its 60 s, so a model's deployment is not covered. |
| Three gateway tests [depend on their seeds](../decisions/shared-checksums.md#tests-that-depend-on-the-loss-draws). | A sweep of 24 seeds did not finish. |

## Under other load

At a load average of about 250 on 32 cores, three tests against node-opcua failed once each, and were not traced:

| Test | Failure | Guess |
| --- | --- | --- |
| `TestDeviceWith2000TagsRunsOnASmallPLC` | The tags were not all fresh within 30 s. | The starved server. |
| `TestHistoryEqualsTheLogOfNodeOPCUAWithOneSession` | History lacked 142 of 2,196 changes, and no loss was counted. | The starved server read several changes of a tag between two of its samples. The test logs what it sends, not what the server has sampled. |
| `TestScansThroughNodeOPCUA` | With changes that were 2 s late, 74 live samples differed from the log, and the device made 21 disputes. | They were held samples, which a late change disputes. |

At a load average of about 150 on 32 cores, `TestFloodsOfOneTokenStayUnderTheMemoryCapAndStarveNoOther` gave the other token the status 503. The
cause was not traced, and `.ci/run` runs that test alone. The search for planted bugs passes vacuously while a seed fails without one, so
`.ci/run` runs the seeds first.

## Leads of the last record

An independent, model-made check of a record against 89 promises left these, on simulated data.

| Report | State |
| --- | --- |
| During a rolling upgrade, `GetHistory` or `GetWindows` differed between two twins, 8 times in two runs. | Not traced. The three scenarios with one release had no difference, and the releases state gaps differently. The checker does not record which release answered. |
| In a mixed cluster, a renumbered code stayed fresh. | Expected: [the fix](../bugs/history/core-renumbered-states-keep-live-code.md) needs `rough-losses`, which a twin of 0.5.0 holds back. |
| After a checkpoint of a former epoch is damaged, each `backup` exits with status 1, although it is complete. | Intended. Without that list of files it cannot tell which are obsolete, so it deletes none, and names the checkpoint. |
| On 48 kbps, a standby redials restarted twins up to 17 s late. A kill of the active gateway then left `high` stale for up to 2.3 s, against 0 in 0.5.0. | The cost of keeping `link_kbps`. It is within the 3 s of a takeover. |
