# A twin's load level outlasted its catch-up

**Found by:** an independent, model-made test of the fixes to overload, on 600 simulated turbines: `overload-caught-up-twin-sheds-lanes`.

**Symptom.** A twin was paused for 25 s, and became ready. When another then stopped, lanes were decimated for 4 s or more and a lease
ended, while the twin used 0.2 cores. a4617861 has no such effect.

**Cause.** A catch-up fills the twin and delays entries, as a shortage of CPU does. The level rose through every stage, and falls by at most
0.72 stages a second.

**Fix.** The two differ in the cluster time that the replica applies per second. Above 1 / 0.85, the entries alone would leave it under the
target occupancy. While that holds and no lane is degraded, the level stays below the first stage that degrades one.

| Option | Result |
| --- | --- |
| Drop the level when a backlog ends | Not built. It would bring back [the oscillation](overload-level-oscillates.md). |
| Ignore the backlog after any absence, as after a start | Not built. After a lost quorum all replicas would ignore theirs, and an overloaded site would never shed. |
| Take the applied time at the end of each job | 2 of 3 runs failed. A job of a catch-up takes 0.6 s, and the level rises sooner. |
| **Take it after each entry** | 3 of 3 runs pass. |

**Limit.** In the controller's model, a twin that is over 60% busy still degrades lanes, because its gain shows too late. Sizing advises less.

**Test.** `TestLevelDegradesNoLaneOnceAPausedTwinHasCaughtUp`.
