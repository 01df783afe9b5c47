# Checking every value at full size

## The problem

A 120 s run writes 57.6 million readings, and 20 subscribers receive 1.15 billion values. Each must be
compared with what a device really wrote, while devices are killed, wiped and rolled back, on the same
machine as the system under test and without becoming the thing that the lag measures.

## Where the truth comes from

| Option | Cost | Verdict |
| --- | --- | --- |
| Hosts append every row to a truth file | 4.3 MB/s and 520 MB a run, on the replicas' disk (calculated) | Not built: the disk turned out to be the first bottleneck even without it. |
| Keep all rows in the checker | 520 MB plus row headers, doubled by the garbage collector | Used by the simulation when it compares history. Five such runs took 3.7 to 4.5 GB each. |
| Regenerate rows from the seed; hosts record only counts | About 20 ns per reading; 36 bytes per device and process | Chosen. |

A host rewrites its ledger with one `pwrite` after each round of rows, and a round has at most one row per
device. A SIGKILL therefore leaves exactly one row per device in doubt, and only that row is optional. The
ledger holds counts, not times, because the device reports "the first N rows are saved"; the benchmark
turns counts into times when it regenerates the rows. Live checks use a window that follows the slowest
subscriber, and history is compared one device at a time.

The window is filled by whichever goroutine needs it first, not only by a timer. Otherwise a starved
benchmark would receive a value before its truth and report a violation that is its own. At a load average
of 800 the runs lagged by 16 s and reported none.

## Lag

Sampling in a timer goroutine misses exactly the stalls that it should count. A subscriber instead takes
every scheduled sample up to now *before* it applies a batch, so a stall of any length is counted in full,
with no lock on the held values. The period is 97 ms, because at 100 ms every sample would see the same
phase of the devices' 100 ms tick.

## Cost of the checker

Wrong guess: a microbenchmark on one stream said 15 ns per value, or 0.15 cores. In a real run the checker
took 57% of the benchmark's 2.2 cores, about 130 ns per value, on a busy machine. The working set of 20
subscribers with 48,000 streams each does not fit a cache. `BenchmarkSubscribers` now has that working set.

A cursor that keeps the row, the held values and the channels of the last value, with a search that starts
at the newest rows, gave 48.8, 53.4 and 93.8 ns before and 39.9, 47.4 and 62.4 ns after, lag sampling
included, in alternating runs on a busy machine. The two changes were not measured apart. Checking one
subscriber in full and the others by a hash of each row would be cheaper still. It was not built, because
a wrong value would no longer be named, and the claim "every value" would rest on the hash.

## 600 spools on one disk

Three clusters at once lagged by more than 10 s. The first guess was CPU, and a higher process priority
changed nothing. The load average was 700, and I/O pressure 32%: each cluster's devices made 670 syncs a
second on the disk that the Raft logs need, about 6000 write requests a second in all for one cluster and
its neighbours. Real turbines have a disk each, so this queue is an artifact of one machine.

Simulated devices now make 100 syncs a second in total; the device package's default is unchanged. No
fault that the benchmark injects can tell the difference, because a row is written before the write returns
and SIGKILL keeps the page cache. One 30 s storm on 2 cores each:

| `--device-sync-interval` | User + system CPU | Worst `high` lag in every third status line |
| --- | --- | --- |
| 900 ms | 35.3 + 25.6 s | 872 ms |
| 6 s (default at 600 devices) | 32.0 + 21.2 s | 676 ms |

One cluster keeps real time on this disk either way. The guess was half wrong again: with the syncs gone,
three clusters still lagged, this time for lack of CPU.

## Device faults in shared processes

`kill device:wtg0001` must be a real SIGKILL, but 100 devices share a process. Closing one device inside
the process would test a clean shutdown instead. The scenario is known before the processes start, so
devices are grouped by the set of events that target them, and every fault hits whole processes.

## Ports

A port that is found free and released can be taken by a second cluster, or by an outgoing connection while
its node is down. Ports therefore come from below the ephemeral range, and the cluster holds the same
number in the other protocol (UDP for a TCP port) for the whole run, which other clusters test for.

## Subscribers shared one lock

With 3,000 turbines and 20 subscribers, `high` looked fresh for 5% of the time while half of the cores idled. Each subscriber
sampled the lag of all 240,000 streams, ten times a second, under the checker's one mutex. Each now has its own histograms and
merges one summary per sample. `bench` also warns when a subscriber spends more than 70% of a second checking. One run with
3,000 turbines and 20 subscribers on 32 cores (`storm`, 60 s, seed 11) then had `high` fresh for 100.00% of the time, with a p99 of
1.3 s. It still drew the warning, at 72%.

## Skipped readings

The minimum rate must not count a decimated lane, and the checker should not trust the product's flag for that. It therefore finds
skipped readings from the true ones. A lane also skips rows after an outage, which is no violation and which a subscriber cannot see.

| A skip is excused | Result |
| --- | --- |
| Near a keyframe | At least 15 of 100 seeds failed: after a short outage a lane resumes inside its segment. |
| Also within 15 s of any fault of the scenario | The seeds passed, but a planted bug survived, and a starved machine, which makes its own outages, failed a correct run. |
| **Near a keyframe, or an interruption, refused timestamp or start that a device counts** | Kept. Without the starts 4 of 10,010 seeds failed, where a rollback had erased the keyframes between two polls. |

It remains coarse: one device's interruption excuses every device for those seconds.

## Trained runs failed on real processes

In virtual time 227 kbps sufficed, but real processes failed at 241 to 270 with `high` 3 to 7 s late.

| Guess | Change | Runs that met the minimum |
| --- | --- | --- |
| 20 subscribers starve 8 cores | 2 subscribers | 1 of 1 at 255 kbps, but 0 of 6 at 241 and 250 |
| A host's one thread is full at the storm's peak | All cores | 4 of 9 at 236 to 255; 0 of 4 on 32 cores |
| The host's one writer waits for each device's encoder in turn | Parallel writes | 4 of 4 at 236 and 245, on 32 cores |

The second guess was wrong about the time as well. A plot showed the stall at 13 to 16 s, long before the storm, when every
lane is first widened and encodes ten seconds of rows with look-ahead. The uplink fell to 100 kbps because no rows were being
written. Real devices have a CPU and a writer each. I should have looked at the plot first.

## Real processes against virtual time

Survival needs 11 to 23% more on real processes (cold: 158 against 128 to 135), where `normal` and `low` miss 99% by a point. I
did not isolate the cause.

## Look-ahead on a shared machine

All 600 simulated devices widen within the same second, and their searches then compete for the benchmark's cores. One run
each on 8 cores, `storm` with the leader killed, seed 5:

| Paths | Trained, 198 kbps: `high` fresh; `low` complete | Devices' cores | Cold, 335 kbps: `high` fresh; worst lag |
| --- | --- | --- | --- |
| 4 | 99.99%; 87.1% | 1.1 | 100%; 1.96 s |
| 16 | 99.97%; 91.8% | 1.3 | 100%; 1.97 s |
| 32 | 99.89%; 91.9% | 2.0 | 99.90%; 2.7 s |

Seed 6 met the minimum criterion with 16 paths, and not with 4 or 8. On 32 cores, seed 5 met it with 32. So 8 cores get 16
paths, and a link rate from such a machine is a few kbps above what separate devices need.
