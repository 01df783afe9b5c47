# Parity starved all retransmissions on the slowest links

**Symptom:** At 10 to 12 kbps a gateway logged that the link is stalled. The report was right: a lost block was not repeated for as long as `high` was busy.

**Cause:** A parity and a retransmission both need the start of a packet, and the parity went first. It is due 200 ms after a block, and
below 20 kbps a packet takes longer than that, so every packet had one.

**Fix:** They take turns. With 20 and 60 model devices on 12 kbps, the link had been stalled for 23 and 65 of 120 s, and is now for none.

**Found beside it:** 60 devices did not register on 10 kbps within a minute, in 2 of 4 seeds. Prompt acknowledgements take about 16 kbps, so the
downlink's queue was always full, and dropped the larger parts that carry directives. Relaxing them at all times on such a link made `high`
stale for 71 of 90 s instead of 33 (20 turbines, 12 kbps), so they are relaxed only while a feed is behind.

**Tests:** `TestParityOfEveryPacketLeavesRoomForRetransmissions`, `TestDevicesRegisterOnALinkThatPromptAcknowledgementsWouldFill`.
