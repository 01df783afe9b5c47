# The cost of a point read

## The problem

Point reads took 0.98 of a node's 3.5 cores, 147 µs each, and a forwarded one 250 µs more. In a profile at about 6,000 reads a
second, the connections' goroutines took 3.0 s: 0.7 s in `GetSnapshot` with its barrier, 1.1 s in Connect and the
interceptors, and 1.2 s in `net/http` and its system calls. Even a free handler would save less than a quarter, so I
reduced the number of requests instead.

## Routing

The Go client now sends a call about one site to that site's nodes. It lists the sites in the background, and uses any
node until it has the answer: waiting would add a round trip to every command-line call, and a wrong node only forwards.
Routes expire after 20 s, or a client that was idle could call only nodes that have been drained since. A test counts the
calls at a node without the replica, which are none. I did not measure the CPU; [fleet.md](../decisions/fleet.md) has the cost of a forward.

## Coalescing

Reads of single streams that begin while K requests are in flight share the next one. `BenchmarkPointReads` ran against a
demo of 600 simulated turbines on 8 cores, with its three clients on 3 more, at a load average of about 30. The variants
alternated; ranges are over three runs of 3 s. Cores are those of all three twins, with ingestion and 20 dashboards.

| Requests in flight | 2,000 a second: cores | p99, ms | 20,000 a second: cores | Median, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| No limit (before) | 3.2 | 8.1-12.5 | 5.2-5.5 | 91-235 | 133-422 |
| 4 | 3.1-3.2 | 8.5-12.9 | 4.1-4.8 | 1.6-3.0 | 10-17 |
| 2 | 3.0-3.3 | 7.9-13.0 | 3.6-4.5 | 1.6-3.9 | 10-25 |
| **1** | 2.9-3.1 | 8.4-10.9 | 3.1-3.5 | 1.7-4.0 | 15-17 |

Without a limit the reads fell behind their schedule, and each further one cost at least 110 µs. With one request in flight it
costs at most 32 µs. I had planned on 2, expecting 1 to be slower; on loopback the difference is within the noise. Over a long
path a read can take two round trips instead of one.

A stream that does not exist fails the whole request, so its readers then repeat their reads alone.

At first a batch stayed queued after all its callers had timed out. While nodes hang, one batch leaves per 30 s, so callers with
short deadlines grew the queue without limit, and later reads waited behind it. A batch without a waiter is now dropped.

This helps only a program that reads concurrently through one `Client`. The point readers of `bench` call the API directly, so
the fleet's figure of 147 µs stands. The p99 at 2,000 a second did not change: it is scheduling
([read-latency.md](read-latency.md)), and this machine was too busy to study a target of 5 ms.
