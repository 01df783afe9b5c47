# Link format: what to number, and what a frame's header may cost

## The problem

At 500 kbps a turbine has 104 bytes a second, and the site sends about 1,000 frames a second. Each byte of frame header is
8 kbps. A plain header (2 bytes of handle, 2 of sequence, 1 or 2 of length) would be a tenth of the link. But a truncated
sequence number is ambiguous if a paused replica proposes a datagram a minute late.

## Options

These were decided by argument; only the last was built.

| Unit of repair | Truncation is safe | Repair keeps priorities | Verdict |
| --- | --- | --- | --- |
| Frame, repacked on each retransmission | No: an old datagram can be applied after the flow has moved on by any distance | Yes | Needs full sequence numbers. |
| Whole datagram, immutable | Yes: applied once | No: after a fade, a lost `high` frame drags its datagram's `low` frames along | Rejected. |
| Block of one class, immutable | Yes | Yes | Chosen. Costs one more header per class in a packet. |

Numbering blocks per class came from asking what an acknowledgement looks like in overload. With one number space, every
waiting `low` block is a hole in the committed ranges. With five, each class is one range and a few holes.

Two traps showed up on paper before any test:

- If shore drops a gateway's state and a late block creates it again, the new state acknowledges blocks whose flows have no
  binding, and the device would discard unsaved data. The session's creation time is therefore part of the identity, and a block
  with another one is dropped.
- An acknowledgement built between the demultiplexer's step and the twin's would report a frame that is about to be
  rejected. Receivers therefore read only what `Publish` stored at the end of an entry.

## Byte budget

Storm, 600 simulated turbines, 430 kbps, the 20 s from the peak, `normal` and `low` at `max_bound`. Frame sizes are the codec's,
replayed per device and second through the real gateway and link code.

| Part | kbps | Share |
| --- | --- | --- |
| `high` residuals | 159.1 | 37.2% |
| `normal` and `low` residuals | 203.7 | 47.6% |
| Checksum and range coder tail, taken as 3 bytes for each of 1,006 frames a second | 24.2 | 5.7% |
| Chunk tables, block headers and reports: 2.2 bytes per frame | 17.5 | 4.1% |
| IP, UDP, DTLS and packet header, 41 packets a second | 17.4 | 4.1% |
| Retransmissions | 5.7 | 1.3% |

The link adds 9.5%, and more than half of that is fixed by the MTU and the loss rate. What is left to gain is small:

| Idea | Minimum link rate, 3 loss seeds | Verdict |
| --- | --- | --- |
| As built | 425, 425, 427 | |
| Hold `high` back for 80 ms while other data fills packets, for fewer and denser blocks | 423, 422, 425 | 0.6% for up to 50 ms of lag. Dropped. |
| Handles in the order of the devices' phases, for smaller gaps | not built; 0.6% by estimate | Rows quantize the phases to 100 ms, which wastes half of the gain. |

## Frame interval against header cost

`go test ./internal/gateway -run xxx -bench FrameInterval -benchtime 1x`: 480 kbps of residuals, 1% loss, no copies, 200 s.

| `high` | Others | Link, kbps | `high` lag p99.9 | Maximum |
| --- | --- | --- | --- | --- |
| every row | every row | 1,182 | 1.0 s | 1.7 s |
| every row | 0.5 s | 842 | 1.0 s | 1.1 s |
| every row | 4 s | 764 | 1.1 s | 1.7 s |
| 200 ms | 4 s | 629 | 1.1 s | 1.2 s |
| 500 ms | 4 s | 565 | 1.4 s | 1.5 s |
| 800 ms | 2 s | 561 | 1.7 s | 1.9 s |
| 800 ms | 4 s | 549 | 1.7 s | 1.8 s |
| 1,000 ms | 4 s | 543 | 1.8 s | 2.0 s |
| 1,200 ms | 4 s | 540 | 2.0 s | 2.2 s |

The starting design allowed 500 ms for `high`. With a loss reported at once, a repair takes about 650 ms, so 800 ms still fits.
In the storm the minimum link rate is 443 kbps at 500 ms, 425 at 800 ms and 422 at 900 ms. At 1,000 ms it is 418 for two seeds
and 460 for the third, which fails on lag. We chose 800 ms: it is the last step at which one repair stays clearly under 2 s. Its cost is that
a repaired lane can be flagged stale for a moment, because age is overestimated by the link's delay.

## The overhead at 128 kbps

With late encoding, a storm of 600 simulated turbines, 20 s of recorded packets:

| Part, kbps | At 128 kbps | At 300 kbps |
| --- | --- | --- |
| Block tables and headers | 13.5 | 14.7 |
| IP, UDP, DTLS and packet headers | 4.9 | 11.5 |
| Retransmissions and their copies | 3.0 | 1.8 |
| Empty packets, and the standby | 2.5 | 2.5 |

The table took 9.9 bits for a `high` frame of 8.6 bytes, against an entropy of 6.8. Two thirds of the handle gaps were 1, but a
block's first handle is a large gap, which spoiled the Rice parameter for all. Runs of handles, a code with a logarithmic tail, and
lengths relative to their median give 7.2 bits: 9.6 and 11.3 kbps in all.

The larger cost was not bytes. A decimated lane costs the inverse of its frame interval, and that is the lag limit less one repair,
which holds three packet times: 280 ms at 128 kbps. Packets of at most 55 ms double the headers and still win. By calculation the
limit is neutral near 200 kbps and gains a sixth of `high`'s cost at 110.

`storm` with one kill, seed 1. Each row adds to the one above.

| | Fresh at 115 kbps: `high`, `normal`, `low` | `high` nominal and complete at 250 kbps |
| --- | --- | --- |
| Before | 99.90, 95.8, 86.4% | 96.9% |
| The new table | 99.97, 96.5, 89.7% | 97.8% |
| Packets of at most 55 ms | 99.96, 97.9, 91.7% | 97.9% |
| No acknowledgement interval in the repair time | 99.93, 98.2, 93.6% | 98.0% |

The last row was added in 9658d33 and removed in 20352a3. It let a single loss pass 2 s in a takeover test, and spent most of the 0.1%
that `high` may be stale. Below 100 kbps the packet limit matters most: on five drawn links of 42 to 60 kbps, `high` was fresh
for 79 to 97% of the time with full packets, and for 93 to 100% with the table and the limit.

Not built:

- **Fewer empty packets:** 0.9 kbps at most, and half of it would let the standby believe its link down after one loss.
- **Bindings by reference to the control flow:** a third of a takeover's bytes, but `high` would then wait for control.
- **One checksum per block,** built later as [shared-checksums.md](shared-checksums.md) tells: 2 bytes for each of about 950 frames a second, so 15 kbps. The twin decodes a frame and applies it
  in one step, in parallel by device. A shared checksum needs all frames of a block decoded before any is applied, with several
  blocks per device in one log entry and lanes that refer to `high`. Reed-Solomon syndromes in place of a sum (8 bytes a block) would
  locate one wrong frame and fill in for two that cannot be decoded, without a round trip for the individual checksums.
