# Held values are flagged, and disputed instead of retracted

This replaces "When a value may be held" in [the scan assembler](scan-assembler.md). Its grouping of scans remains.

## The problem

A held value looked like a measurement. The assembler tried to make wrong ones rare by learning each tag's period, rests,
lateness and jitter, and repaired the rest from a list of sample times in memory. That took 1,212 lines, changed a running
device's intervals, and left six known bugs. Four rest on two runs that look alike to the device:

- A tag that stays 0, and one that became 1 at 7 s, which the server learns at 10 s. OPC UA bounds no such delay.
- A change that a sampling server overwrites before it reports it.
- A position that comes to rest, and a noisy sensor whose driver stops.
- A backlog, and a reset under a clock that is behind. [Retracting across runs](../bugs/sources/failed-source-opcua-late-change-misses-earlier-run.md)
  erased 173 of 244 right samples after a power cut for that reason.

Each has a third answer: say that the value is only the server's report, and keep it when it comes into doubt.

## Representation

| Option for a dispute | Why not |
| --- | --- |
| A control message | It needs its own spooling, acknowledgement and refill after a restore. |
| A row at the late timestamp | It reaches shore only by backfill, and the wrong live value stays. |
| None: a read compares held samples with the last measured one | The look-back is unbounded, and widened bounds blur the comparison. |
| A range that carries the new value, sent at every connection | It needs no state on the device, but each restart would invalidate the rollups of every resting tag back to its last change. |
| **A sample in order, whose value is the range's length** | Chosen. |

`Held` and `DisputeMark` are qualities, so order, decimation, spooling and backfill needed no new path. Shore indexes marks
when it saves them, and applies them when it reads. Stored retractions apply as before. For an earlier session or run, the
device asks its spool for the channel's newest number.

The codec starts its flags with an allocation that changes nothing, which no earlier encoder could write. A version bit
would have to be set in the keyframe, before the first held sample is known, and so in every segment. This way a source that
holds nothing keeps its exact bytes.

## What the flag costs

Payload bits per reading of `twinsync eval --delivery on-change --no-baselines`, with `--devices 20 --duration 300s` for the
simulated workloads, and 4 devices for the simulated spar turbine. The output is deterministic.

| | No flag | Exact flags | One flag per widened frame |
| --- | --- | --- | --- |
| `normal`, nominal | 0.416 | 0.661 | 0.661 |
| `normal`, `max_bound` | 0.036 | 0.282 | 0.083 |
| `storm`, nominal | 0.945 | 1.150 | 1.150 |
| `storm`, `max_bound` | 0.175 | 0.383 | 0.219 |
| SKAB pump testbed, nominal | 2.937 | 3.020 | 3.021 |
| NREL 5 MW spar, nominal | 1.418 | 1.428 | 1.428 |

I expected the flag to be nearly free, because it follows from an unchanged value. That holds only for exact channels. For a
quantized reading that moves within its bound, whether it repeated is new information that no bound removes. Exact flags made
widening nearly useless, so a widened frame flags all but the newest sample if any is held. That errs toward `held`, which
is a true statement about a measured sample too. The nominal cost remains. Not tried: skipping the residual of a held sample.

## What went, and what had to stay

The assembler has about 900 lines. The period is `source.interval`, and no timestamp changes a channel list.

- Gone: the estimated period, retraction, the memory of jitter, the count of busy scans, and inheritance between sessions.
- With a fixed margin, five scans that were each 550 ms late caused 35 disputes, and with 30 s of a longer margin they cause
  one late scan with disputes. A tag that changes in every scan also still gets 200 ms more, or 350 ms of lateness is disputed.
- The check for bunched arrivals stays. Without it the simulated sampling server gave held samples that the source never had.
  They would be flagged, but history should equal the server's log where that is cheap.
- A stopped controller whose tags never repeat a value shows no restamping. Tags that have moved ever since the connection
  therefore count as a heartbeat. I first required two; one alone then gave no protection from a backlog, so it now counts for 5 s.
- The bad status before a restored value is no longer repeated while that value waits. Those samples used to be retracted.

With node-opcua and asyncua, `go test -tags interop ./internal/edge/source -run Scans` found no sample that differs from the
server's log in 26 deliveries of about 3,500 samples, and no dispute.

## Readers of the previous release

Packed rows first had the quality codes 5 and 6, and the released Go client refuses a message with either. A field in the
request would need two formats and two caches, and a bitmap beside `rows` would end their free concatenation. The flags
follow in rows without samples instead, which the format has always told readers to skip. `wide-csv` first appended `held` to
the bound, which made a numeric column text for every source that holds a value.

## Tags that all come to rest

Two undeclared tags that have always moved and then stop together go stale. The released version held them, and with them the
values of a stopped controller whose tags never repeat. The server sends the same messages in both cases, also when the
tags move again, so no rule keeps one fresh and the other stale. `mode` or `heartbeat` decides it.
