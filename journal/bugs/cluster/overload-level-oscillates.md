# The load level oscillated, came late, or did not rise for a single site

**Found by:** an independent, model-made test of [shore's overload control](../../decisions/shore-overload.md), on one site of 300 simulated turbines.

| Reproduction | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `overload-steady-shortage-blinds-high-repeatedly` | With 2.3 times too little CPU, `high` was blind for 2 to 4 s every 10 to 20 s. | Decimating a lane of 10 Hz saves nearly all of its cost, and a lane follows the level only with its next frame. The level had fallen far too low before the load returned. | A relapse slows the fall. Two runs were then blind for 0 and 1.4 s of 56. | `TestLevelStopsOscillatingAlthoughLanesFollowItLate` |
| `overload-sudden-shortage-delays-shedding` | After a sudden shortage of 3.2 times, the site was unavailable for 27 to 35 s. | Each dip of the level restarted the wait before shedding, and a shrinking backlog stopped the rise, however long it was. | A backlog that makes `high` stale raises the level through every stage. Two runs then had 8.7 and 12.7 s; the script allows 12. | `TestBacklogThatMakesHighStaleShedsAtOnce` |
| `overload-single-site-never-counts-as-overload` | With 4 processors the twin never counted as overloaded, although lanes were decimated. | One site's `Apply` is mostly serial, and cannot fill the slots. | The median site's backlog counts as occupancy too. | `TestNodeWithOneLaggingSiteIsSaturatedAlthoughSlotsAreFree` |
