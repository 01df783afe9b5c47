# Reads of many values, point reads and forwarding

Figures come from the simulated 600-turbine `storm` demo with 20 polling dashboards, `GOMAXPROCS=4`, on a
32-core AMD EPYC machine that other work kept busy. Each row gives the CPU pressure that the kernel
reported, because latency follows it. The commands are `go test ./client -bench . -demo DIR`.

## All 48,000 values in 100 ms

The generated code misses this in both encodings, for different reasons.

**JSON.** `protojson` takes 290 to 371 ms for 48,000 values. A direct encoder for this one message takes
24 to 27 ms; a property test keeps the two equivalent. The whole request, 12.6 MB, has a median of 54 to
80 ms in six runs.

**Go client.** I assumed that binary protobuf would be the fast one. It was slower than JSON: each value
has three nested time messages, and the client spent 46% of its CPU time unmarshalling them. `GetSnapshot`
returns the subscription's packed rows instead. Medians in ms, alternating, before and at `f3c5d78`:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `GetValues` messages (pressure 47, 10, 61%) | 170 | 126 | 180 |
| Packed snapshot (pressure 16, 31, 65%) | 33 | 53 | 60 |

## One stream's last hour, and a day of windows

One simulated turbine with an hour at 10 Hz, in process on an in-memory store, so with two decoders and no
live load. Ranges of three runs, in ms:

| Lane of the stream | Go client | JSON with `protojson` | JSON with the direct encoder |
| --- | --- | --- | --- |
| `high` | 29 to 40 | 138 to 211 | 54 to 73 |
| `low` | 62 to 71 | 160 to 206 | 88 to 95 |
| `normal` | 123 to 152 | 223 to 300 | 167 to 180 |

The `normal` lane misses 100 ms, because reading one stream decodes its whole lane.
[read-latency.md](../measurements/read-latency.md) has the later work on this and on point reads.

A day of 10-minute windows of one channel of 600 devices, 87,000 windows from rollups, takes 173 to 409 ms
through the Go client and 888 to 975 ms as JSON, which still uses `protojson`.

## Point reads: p99 misses 5 ms

At 2,000 reads a second, measured from when each was due, in ms:

| | Median | p99 |
| --- | --- | --- |
| Overview in one view (pressure 47, 10, 61%) | 5.8, 2.2, 6.8 | 67, 16, 56 |
| Overview in one view per device (pressure 16, 31, 65%) | 2.4, 5.3, 7.2 | 16, 28, 45 |

The overview took about 8 ms of CPU, most of it in one view. A waiting `Apply` blocks new readers, so I expected that to
be the tail. Splitting the view did not move p99 beyond the noise; it stays because it also saves a 2 MB
copy per call. The overview is bound by cache misses on values that other cores have just written.

Inside the handler, 70% of reads take under 1 ms and 94% under 4 ms (pressure 40%). The likely remainder
is the barrier: a linearizable read waits until the newest committed entry is decoded, which in a storm is
about 4 ms of CPU per entry, plus the wait for a core. That was not isolated, and the target has not been
measured on an idle machine. The API's own code is about a tenth of a point read's CPU time; `net/http`,
system calls and Connect are the rest. Three nodes sustained 20,000 reads a second with 5.1 cores in all,
decoding included.

## Large replies

Nothing limited concurrent whole-site reads, at about 30 MB each. Refusing the ninth at once would fail
twenty operators who poll together, so they queue for up to 5 s, before the barrier, so that ages are
computed after the wait. Forwarded requests have their own slots: with one pool, two nodes could fill
theirs with requests that wait for each other.

## Forwarding or routing

`curl` must work against any node, so nodes forward. The Go client routes subscriptions itself, one
connection per site to a node that hosts it, because a forwarded subscription is decoded and encoded
twice for as long as it lasts. Its unary calls are forwarded. A replica without a quorum does not forward:
if it is cut off from its peers, it probably cannot reach them over HTTP either, and a quick `unavailable`
moves the client sooner.

A reply that spans sites names the unavailable ones instead of failing. Failing would let one site's
outage hide every other site from a fleet-wide reader; leaving it out silently would be a wrong answer.

## What a guard costs

Payload of the `high` lane in `storm` (seed 7, 100 turbines scaled to 600, frames of 5 rows), with guards on
every `rotor_speed`, in kbps:

| Guards | Nominal | Widened 4x | Samples narrowed |
| --- | --- | --- | --- |
| None | 93.25 | 55.68 | |
| 13.2 rpm, rarely approached | 93.65 | 56.18 | 0.03%, 0.10% |
| 12.1 rpm, the rated speed | 93.82 | 56.52 | 2.5%, 9.7% |
| Eight from 10 to 13.2 rpm | 96.27 | 59.17 | 5.8%, 19% |

## Is the direct JSON encoder needed?

It is 150 lines that must follow every change of four messages, so I measured it where users meet it, expecting the
client's parser to hide the difference. Two followers of one simulated 600-turbine demo ran the two encoders. A Python
client called them alternately, 9 times for the large replies and 50 to 100 for the others, on a busy 32-core machine.
Medians in ms, with the slowest in brackets:

| Reply | Body received: direct | `protojson` | Also parsed: direct | `protojson` |
| --- | --- | --- | --- | --- |
| 1 value | 1.5 (5.5) | 1.4 (4.8) | 1.5 | 1.4 |
| 80 values | 1.7 (4.7) | 2.2 (5.4) | 2.0 | 2.5 |
| 600 values | 3.1 (6.0) | 7.1 (9.9) | 5.2 | 9.2 |
| 48,000 values | 55 (66) | 330 (366) | 249 | 510 |
| 36,000 samples, an hour of one stream at 10 Hz | 29 (46) | 114 (146) | 75 | 163 |

The dashboard's reads of values do not need it. The two large replies do: each has a target of 100 ms, which `protojson`
misses and the direct encoder meets, and a Python caller waits twice as long without it. A node of 2 cores gives large
reads one, so it would serve three reads of the whole site a second instead of eighteen. The encoder stays for these two
messages only. A test sets every field by reflection, so a field that is added to them fails until it is encoded.

## Streams for plain JSON

Connect frames a stream's messages with a binary prefix, and answers a plain JSON request with an empty 415. Documenting
the prefix would have left `curl` with `printf` escapes and unreadable output. An adapter in front of Connect adds the
envelope to the request and turns the reply's envelopes into line ends. It holds back the headers until the first message,
so that a misspelled pattern gets its HTTP status.

## Request IDs

A command's result was remembered by its ID alone, so another command with the same ID got that result and never ran.
Deriving the stored ID from the token and the arguments needs no format change, but then "add, remove, add" under one ID
silently skips the last. The result is instead stored per token with a hash of the arguments, and a mismatch is an error.
The hash covers the patterns, not the resolved streams, so a retry stays a retry when a device joins in between.
