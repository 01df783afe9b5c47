# Link rates of the release after 23608a3

All data is simulated. Every run is of 81972ee1 unless another build is named. Later commits leave the link and the codec unchanged.

    twinsync bench --json --workload storm --kills 1 --link-kbps N --seed S [--training-seed S+100] \
      --subscribers 2 --point-reads-per-s 200 [--delivery on-change]

A first storm is `--workload front --training-workload normal`. Four runs shared an otherwise idle virtual machine of 32 AMD EPYC cores, each
in its own network namespace, taken from one queue in which the builds alternated. The machine was 48 to 61% busy at the median and 78 to 85% at p95.
No run was repeated, and none broke a promise. Seeds 7011 to 7013 were not used for tuning, but a rate was raised after they had failed it.

## Final runs

Values are in seed order. *Late* is `device_late_ms_max`, the longest that a simulated device wrote after its time.

| Site, kbps | Criterion: runs that met it | `high` fresh, % | `low` fresh, % | `high` p99, ms | Late, ms |
| --- | --- | --- | --- | --- | --- |
| Trained, 200 | minimum: 3 of 3 | 99.981; 100; 100 | 100 | 1,377; 1,367; 1,263 | 357; 263; 270 |
| The same, 23608a3 | minimum: 3 of 3 | 99.997; 100; 100 | 100 | 1,299; 1,330; 1,242 | |
| Cold, 555, cf9f703 | minimum, from its fractions: 3 of 3 | 99.989; 100; 100 | 100 | 1,174; 1,183; 1,183 | |
| First storm, 210 | minimum: 3 of 3 | 99.973; 99.987; 99.987 | 100 | 1,365; 1,321; 1,313 | 554; 605; 648 |
| Cold, 345 | minimum: 3 of 3 | 100; 99.995; 100 | 99.99 | 1,388; 1,273; 1,214 | 977; 849; 227 |
| Trained on change, 222 | minimum: 0 of 1 | 99.922 | 100 | 1,636 | 779 |
| Trained on change, 236 | minimum: 0 of 3 | 99.997; 99.975; 99.97 | 100 | 1,615; 1,559; 1,608 | 786; 676; 641 |
| Trained on change, 270 | minimum: 3 of 3 | 99.993; 99.973; 100 | 100 | 1,560; 1,572; 1,529 | 639; 618; 478 |
| First storm on change, 240 | minimum: 0 of 1 | 99.874 | 100 | 1,607 | 1,553 |
| Trained, 72 | survival: 0 of 3 | 100; 99.604; 99.978 | 98.58; 97.78; 98.55 | 1,282; 1,719; 1,404 | 534; 736; 342 |
| Trained, 80 | survival: 1 of 3 | 99.6; 99.949; 99.967 | 98.96; 99.51; 97.19 | 1,733; 1,503; 1,440 | 1,096; 932; 515 |
| Trained, 90 | survival: 0 of 3 | 99.773; 98.983; 99.835 | 99.95; 99.98; 99.87 | 1,614; 2,004; 1,574 | 1,046; 1,847; 1,056 |
| Trained on change, 104 | survival: 2 of 2 | 99.903; 99.986 | 99.86; 99.69 | 1,696; 1,630 | 974; 846 |
| Cold, 110 | survival: 0 of 1 | 99.833 | 99.88 | 1,531 | 1,034 |
| Cold, 122 | survival: 1 of 2 | 99.454; 99.987 | 100 | 1,744; 1,348 | 1,506; 875 |
| Cold, 4,000 | nominal: 3 of 3 | 100 | 100 | 475; 465; 536 | 46; 31; 89 |
| The same, 23608a3 | nominal: 3 of 3 | 100 | 100 | 447; 444; 454 | |

- On change at 236 kbps, `high` was nominal and complete for 99.1 to 99.3% of the time, `normal` complete for 88 to 90% and `low` for 77 to 79%.
  The [held flags](../decisions/real-process-rates.md#the-first-storm) predict a minimum of about 225, so another cause remains.
  In virtual time (`simulate`, seed 7011, one run each, a later build) 215 and 225 kbps miss, and 236 and 250 pass. So the protocol needs 226 to 236,
  and something that only real processes have adds the rest. Their devices wrote up to 0.8 s late. That difference is not traced.
- All seven runs whose devices were over 1 s late missed `high`'s 99.9%, and one other run did. The simulated devices share the machine, so the
  survival rates probably measure the harness too. The third run at 80 kbps saw a saturated machine for 16% of its time.
- cf9f703 was run only at 555 kbps, the upper end of [its range in virtual time](first-release-figures.md). 23608a3 was not tried below 200.
- Not measured: nominal rates, 195 and 64 kbps on this build, survival of 23608a3, lag through an OPC UA server, and disk per day.

## Earlier builds, seed 6011, one run each

| Build | Runs at once | Met | Missed |
| --- | --- | --- | --- |
| 071b0b5d | 4 | Trained minimum at 200 | That at 195; first storm on change at 210; survival at 64, 72, 80 and 90 |
| 973e4c33 | 2 | | Minimum at 195; survival at 64 |
| 28ee2547 | 3 | Minimum at 200; survival at 80 | Survival at 72, with `low` at 98.97% |
| 2be858a2 | 4 | Survival on change at 96, and cold at 110 | Minimum: on change at 212, first storm on change at 210, cold at 335 |
| 23608a3 | 4 | First storm on change at 210 | |

**A mistake.** I first ran six at a time, and then five with one start time. Training and the devices' look-ahead use all cores in short bursts,
so the machine was saturated for 9 to 19% of each run, devices were up to 3.8 s late, and all 15 runs missed. Four at a time, 7 s apart,
was a compromise with the time available. Run survival rates alone.
