# Checksums and lengths shared by a block

All figures are from simulated turbines, in virtual time, unless a recording is named.

## The problem

At the storm's peak 600 turbines send about 1,230 frames a second, 860 of them `high`. Each carried a checksum of 16 bits, a
length of 2.7 to 4 bits, up to one bit of index, and about 3 bits for the end of its range code. The checksums alone were
19.7 kbps of a 220 kbps link, and 18.0 of 110. On the pump recording they were half of all bits.

The constraint is invariant 3: no value is visible before 16 bits have confirmed it, a fault of one replica changes no
result, and a fault of one device restarts only its lane.

## Options for a block that fails

| Option | Verdict |
| --- | --- |
| Fewer bits per frame, since the checksum is chained | Rejected. A wrong value would be visible for several frames. |
| Reject all lanes of the block | Rejected. One device would restart 50 others. |
| Reed-Solomon syndromes, 6 to 8 bytes a block, which locate one wrong frame | Not built. They cost 1.2 to 1.8 kbps more, and two wrong frames still need another way. |
| Keep the frames pending in the twin, and ask for their checksums through a feed | Not built. Pending frames enter snapshots, and block a second gateway that delivers them again. |
| Do not apply the block, and let the gateway repeat it with each frame's checksum | Chosen. |

The chosen one is the existing repair with one more cause. The twin keeps nothing between log entries, the full form takes the
path that frames always took, and stored frames are byte for byte the device's. Anything unusual, such as a duplicate after a
takeover, a rejected flow or a missing reference, is a refusal and needs no code of its own.

The combination is a polynomial over GF(2^16), so one wrong frame passes exactly when its own checksum would have. Several pass
together with the probability 2^-16.

**A wrong guess.** I first meant to share only frames whose predecessors are known to have arrived, so that no block would ever
wait. But `high`'s interval is 0.7 s and an acknowledgement takes 0.66 to 0.77 s, so that would have lost much of the gain. The
demultiplexer therefore defers a block until its frames are next. In 150 s at 2% loss, 58 repairs of `high` deferred 11
blocks of all classes.

**Indexes.** Shared chunks send the sum of their indexes in place of one bit each. Every flow's next index is at most its chunk's,
so equal sums prove that all are next.

**Undoing a decode.** A copy of each decoder before each frame would about double the cost of `high`. A refusal rebuilds the
decoders from the store instead, which a replica must do anyway to rule out its own fault. A checkpoint that no audit has confirmed
is checked against the one before it. `BenchmarkRefusal` gives the stall of the site, for segments that are 15 minutes old:

| Block | 8 workers | 2 workers |
| --- | --- | --- |
| 50 `high` frames | 85 ms | 170 ms |
| 25 `normal` frames | 320 ms | 630 ms |

After a rejection a device shares nothing for 10 minutes, so it cannot cause that stall again and again.

**When to share.** At first each priority shared from an interval of 250 ms on, which `normal` and `low` have on any link. Shore
verifies one block at a time, which leaves work for two workers at most. Frames now share only while `high`'s interval shows
that the link is short.

## Lengths

A range code that ends with one more bit than usual decodes alike whatever follows it, and its decoder can tell where it ends. Such
codes need no lengths and no padding, but must be decoded in order.

| Option | Verdict |
| --- | --- |
| All lanes | Not built. It would gain an estimated 1.9 kbps more, and put 85% of a site's samples on one core. |
| `high` only | Chosen. It has 70% of the frames and 15% of the samples. |
| The old frame, and a second form on the LAN for the gateway | Not built. Shore could not tell which device had sent a wrong second form, so no rejection would end the refusals. |

The price is an end mark in every `high` frame that is stored, or sent on a link with room. The pump's frames were mostly empty
and now have one byte.

| Recording, bits per reading | Frames before | Frames | In blocks of 522 bytes, with headers and tables |
| --- | --- | --- | --- |
| Pump | 6.24 | 7.12 | 3.52 |
| Tower | 4.56 | 4.64 | 4.19 |
| Spar | 1.491 | 1.499 | 1.466 |
| Barge | 1.192 | 1.201 | 1.170 |

## What each step gains

`twinsync simulate --workload storm --kills 1 --skip-history --link-kbps N --seed S [--training-seed 131]`, seeds 31 and 32. Each
cell has the lowest rate that passed on both seeds, and the highest that failed on one. Each row adds to the one above.

| Step | Minimum, trained | Survival, trained | Survival, cold |
| --- | --- | --- | --- |
| Before | 220 failed | 110; 104 | 128 failed on one seed |
| One checksum and one index sum per block | 205; 202 | 98; 94 | 120, on seed 31; 112 |
| `high` without lengths | 199; 196 | 94; 90 | 145; 135 |
| Bindings by handle | not run | not run | 116; 110 |
| With the other changes of the codec, the allocator and the repair up to d1a64ca | 190; 187 | 94; 88 | 108, the lowest that was run |

From the third row on, the simulation starts its workload up to 1.5 s earlier, as `bench` does. That matters only cold, because a
trained site first waits for its model.

A lane started with 19 bytes of binding and 9 of keyframe. At 112 kbps the bindings of `high` were still queued when its first
rows came, and it was fresh for 99.6% of the run. A binding that names the device's control flow has 4 or 5 bytes.

## Byte budget

In kbps, seed 31, trained, from 55 to 65 s. The bytes come from parsing every packet that the gateways sent, and the parts of a
frame from the range coder's position in the devices' encoders. The two do not add up exactly, because frames wait.

| Part | 220, before | 199, after | 110, before | 94, after |
| --- | --- | --- | --- | --- |
| Samples of `high` | 126.3 | 125.3 | 43.9 | 50.7 |
| Samples of `normal` and `low` | 39.9 | 44.2 | 12.0 | 11.3 |
| Exact channels | 2.6 | 2.6 | 3.5 | 3.3 |
| Row counts, times and qualities | 2.2 | 2.1 | 7.8 | 7.3 |
| Levels, reasons and clock errors | 0.2 | 0.2 | 1.6 | 1.4 |
| References to `high` | 0.8 | 0.6 | 0 | 0 |
| Checksums | 19.7 | 0.7 | 18.0 | 0.7 |
| Lengths | 3.7 | 1.1 | 4.1 | 0.8 |
| Handles | 1.7 | 1.4 | 1.4 | 1.3 |
| The ends of range codes, indexes, and the rest of the blocks' headers | 6.0 | 3.5 | 5.6 | 3.1 |
| IP 20, UDP 8, DTLS 22, connection ID 4 and packet header 3 bytes, 19 times a second | 8.9 | 8.8 | 8.4 | 8.5 |
| Empty packets, of both gateways | 2.0 | 1.9 | 2.5 | 2.5 |
| Reports and health | 0.7 | 0.7 | 0.5 | 0.5 |
| Repairs and their copies, which vary from 0 to 6 between such intervals | 6.0 | 5.3 | 0.6 | 2.6 |
| Padding, keyframes, copies of first transmissions | 0 | 0 | 0 | 0 |

The row for the rest is what the other rows leave. Packets are filled to 94% of their limit or more.
In its first 5 s the site also pays 13 kbps for control messages, and each `high`
lane 120 to 160 bits to learn its times and 20 to 100 for its parameters.

No item that is left is above 1% of the minimum rate, except the packet headers. Their largest parts are IP, UDP and the
authentication tag.

One step was taken inside the frame. A decimated lane's rows are a varying number of scans apart, which cost their time in
milliseconds. Counted in scans, the times of `normal` and `low` fell from 7.3 to 6.2 kbps at 88 kbps, from 55 to 65 s, and from 6.1 to
4.2 in the next 10 s. That rate then passed on both seeds. Cold, 108 kbps passed on both, and 116 failed on one, with `high` just below
99.9% fresh.

## Tests that depend on the loss draws

Three of the gateway's tests assert a maximum over one run with random loss. Any change of packet sizes draws other losses, and each
of them failed at some step of this work. Over 12 to 16 seeds:

| Test | Failing seeds before | After |
| --- | --- | --- |
| `TestP2GatewayFollowsAnUnannouncedFade` | 1 of 12 | 1 of 12 |
| `TestFullPacketsDoNotShortenTheHighInterval` | 1 of 12 | 3 of 12 |
| `TestP2SecondLossDoesNotMakeHighStaleOnAFullLink` | 0 of 16, without any sharing | 1 of 16 |

The last failure was a late acknowledgement followed by a lost repair. No deferred block took part.

Random scenarios did not notice a twin that skips the comparison, because they seldom corrupt a predictor on a short link. A scenario
for that also missed it at first: in a storm, a corrupted predictor's frames did not decode at all. With wide bounds they do.
