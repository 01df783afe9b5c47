# Gaps in the project's own checks

| Gap | State |
| --- | --- |
| `TestDashboardFollowsTheDemoActions` must see states that the demo ends by itself, such as a link cut of 15 s. | It missed one in 2 of 10 runs at load averages of 150 to 380 on 32 cores. |
| The flood test needs a quorum read within 1 s, and the training test a model within 60 s. | Both need free cores, so `.ci/run` runs no other group beside them. Not changed. |
| `bench` checks gaps only of devices that ran without a restart, and does not compare divergences with those injected. | Not attempted. |
| `.ci/run` runs only the seeds of the fuzz targets. | A random search would fail on unrelated changes. |
| Modbus replies have no fuzz target, and no fault test runs a binary with the race detector. | Not attempted. |
| Three gateway tests [depend on their seeds](shared-checksums.md#tests-that-depend-on-the-loss-draws). | A sweep of 24 seeds did not finish. |
