# Bytes that bought nothing

All figures are kbps from `twinsync simulate --skip-history` on simulated turbines, cold, at 300 ms and 1% loss. Each is one run.

## The problem

On a free link of 4 Mbps, values were a third of the bytes. The rest were mostly checksums of single-row frames and their two copies.
A small, slow site sent 15 times its payload, half of it as acknowledgements, which came at 20 kbps for a site of any size.

## Each change

Each row adds to the one above. The first site has 100 turbines at 10 Hz in fair weather, for 20 s. The second has 24 turbines of 200
tags at 1 Hz and slower, for 120 s with the start.

| Change | 10 Hz: up; down | Slow: up; down |
| --- | --- | --- |
| Before | 236.7; 20.3 | 26.1; 20.5 |
| `high` shares a checksum per block at any frame interval | 117.0; 20.3 | 24.8; 20.5 |
| One copy, and frames of 2 s for the other lanes | 90.4; 19.4 | 21.5; 19.6 |
| Batching by the rows' period, copies in the next packet, relaxed acknowledgements and probes | 86.1; 18.2 | 11.2; 5.4 |
| Frames of 1 s for the other lanes | not run | 11.7; 5.4 |
| Acknowledgements without the identity; slow lanes share checksums and keep frames of 2 s | not run | 11.0; 4.6 |

600 turbines in a storm with the leader killed take 724 up and 17 down: 1.54 bits per reading, in place of 3.6. `high`'s p99 is
429 ms, and was 435. In its second minute the slow site takes 14.3 in both directions, and 10.0 on a link with a budget.

## Choices

**Only `high` shares on a fast, free site.** Shore verifies one block at a time. `normal` and `low` have 85% of the samples, and at
frames of 1 s their checksums are a small part, so they keep parallel decoding. Shore's CPU time was not measured. Above 2.5% loss
nothing is shared, because each loss defers all later blocks until its copy arrives. Every frame is still verified by 32 bits.

**Frames of 1 s, not 2 s, for the other lanes.** At 2 s they came in bunches, so a collapse to 260 kbps could go unnoticed for 0.4 s
longer. At 1 s, `high`'s worst lag after that collapse is 1.7 to 1.9 s in 16 runs. Before, it was 1.8 to 2.6 s.

**Copies to the same replica on a sparse link.** A copy to another replica needs a packet and an acknowledgement of its own. The price
is that the death of the replica that receives the blocks is no longer hidden: a 1 Hz value then lags by up to 3 s.

**8 kbps on a metered link was not reached.** Of its 1,250 bytes a second, new blocks are 500, copies 100, packet headers 280,
acknowledgements 240, and the standby gateway 90. Fewer packets would flag fresh values as stale, since a row of 1 Hz, the delay and the
clock's uncertainty leave only 0.2 s of the limit. Without copies, every loss would make values stale.

## What the changes exposed

Shorter acknowledgements moved the losses of a download test, whose rate step had to fall to 1.5.

Sharing on a free link lets one diverged device fail a block of many frames. That paused all local repairs of decoders; see
[mass divergence](mass-divergence.md).

Other losses were drawn in every test. In one, two probes after the end of a fade failed by jitter, and the site stayed widened for
13 s. A probe that fails although the delay has fallen is now repeated at once with a larger gain, which took that run to 7 s and left
three others as they were.
