# The race detector stalled a burst of commands until they expired

`TestWipedReplicaReceivesHistory` failed in CI with "lacks command", which reads like a loss. It was none. The test proposed 25 commands of
140 kB at once, and its helper waited only for the last. The nodes stalled for up to 1.1 s at a time and went through 15 terms, so the first
proposals expired after their 10 s, and the helper returned them as committed. This was known, and left as a note because it seemed to need a
starved machine. It then failed the release's check.

The stalls were system time: 4.7 s of a run of 7.2 s. The detector clears the shadow of an allocation above 64 KiB by mapping it anew,
and all three nodes share one address space and its page faults.

| Change alone; 6 copies on 2 busy cores, twice | Failures of 12 | Time of the passing runs |
| --- | --- | --- |
| None | 3 | 6.7 to 16.0 s |
| `GORACE=clear_shadow_mmap_threshold` of 1 GiB | 0 | 6.7 to 18.7 s |
| The helper waits for every command | 4 | 3.6 to 19.6 s |
| The helper waits for every command, and the test commits one at a time | 0 | 7.8 to 13.4 s |
| All of them | 0 | 7.1 to 10.1 s |

All are in. The burst is now tested in virtual time, with a limit of 1 s in place of 10, and CI no longer runs the packages with and without
the detector at the same time.

**A wrong guess.** Each new leader gets all pending commands again, although its log may have them, so copies might feed the next stall. Holding
a backlog above one entry until the term's first commit removed the copies, but they were rare: 2 of 10 runs had any, and at most 8. With the
hold, the runs had 1 to 11 leaders against 1 to 3, on a machine whose load varied. It was dropped.
