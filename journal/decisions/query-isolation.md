# No query ends a twin

## The problem

`max_over_time(twinsync_value[30d:1ms])`, sent with a read token, ended the twin: the engine allocates a subquery's steps
before it checks its limit on samples. A sum of many selectors, or nested `label_replace` calls, get past that limit too.
Three clients that stopped reading held all query slots. And one request could hold memory for a reply while it waited
for more, so two could wait for each other.

## Options

| Option | Why not, or why |
| --- | --- |
| Refuse dangerous forms | The list has no end, and the engine changes with every release. |
| Watch the heap and cancel | The engine does not check its context within an allocation, and the heap is also the replica's. |
| A cgroup per query | It needs delegation from systemd, and tests have none. |
| A child under `RLIMIT_DATA` | Rejected on paper. Linux counts the growth of a mapping, and Go maps memory over its own reservation. |
| **A child under `RLIMIT_AS`** | The reservation itself fails. The limit is the size at start plus 512 MiB, since the runtime reserves over 1 GB. |

The child is the same binary, entered from an `init` function, so in-process tests use real workers. It is started through
`/proc/self/exe`, which survives an upgrade. It has niceness 10, is the kernel's first choice when memory runs out, and is
killed on a timeout or when its client leaves. The unit file has `OOMPolicy=continue`, or systemd would stop the twin with it.

The child is an ordinary client of the API, over a socket pair, with the caller's token. Each of its calls is admitted and
charged by itself and holds nothing afterwards. The twin reads the form before it takes a worker, and frees the worker
before it writes the reply, which it charges to the token. Workers are reused for a minute.

For other requests, one that holds memory for a reply passes the queue, and is refused at once if only the end of another
waiting request could give it room. Refusing every such wait would have failed ordinary reads of several sites.

## Measured

One twin of a simulated demo with 150 turbines, on a shared 32-core machine with a load of about 40. The twin had 199 MB
before, and answered afterwards. The second release, under a 6 GB address-space limit, exits in the first row.

| Query | Result | Worker's peak, MB | Twin's peak, MB |
| --- | --- | --- | --- |
| `max_over_time(twinsync_value[30d:1ms])` | Refused in 0.03 s | 29 | 199 |
| `count_over_time(vector(1)[30d:1ms])` | Memory limit, in 0.02 s | Not sampled | Not sampled |
| A sum of 168 selectors of all streams | Decoding limit, after 28 s | 171 | 396 |
| 12 nested `label_replace` calls that each make a label 8 times as long | Memory limit, after 4 s | 419 | 225 |
| 150,000 nested parentheses | Memory limit, after 47 s | 251 | 392 |
| 3.6 million points, a reply of 116 MB | Answered in 4.3 s | 279 | 510 |

The twin also ran as an unprivileged user with `no_new_privs` and a deleted binary. It was not run under systemd itself.

The process boundary and a second read barrier cost small queries a few milliseconds. Medians of 5 alternating runs, with a
load above 60:

| Query of the present, ms | Second release | Worker |
| --- | --- | --- |
| `vector(1)` | 1.3 | 2.5, and 21 for the first, which starts the process |
| One stream | 1.9 | 6.2 |
| `sum` of one channel | 2.7 | 6.9 |
| `count` of 12,000 streams | 48 | 101 |

Dividing every selector into 24 calls first made that `sum` take 31 ms. Calls are now sized by the rollups that they read.
