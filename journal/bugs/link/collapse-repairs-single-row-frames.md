# A collapse of the link made `high` stale after the checksum grew

**Found by:** `TestP5CollapseOfTheRateWidensAtOnce`, when the frame checksum grew to 32 bits.

**Symptom:** With 600 simulated devices, a collapse from 4,000 to 260 kbps made `high` lag by more than 2 s in 8 of 32
runs (16 seeds at two loads). In 9 the first estimate was above the link's rate.

**Cause:** Between the first sign of a queue and the proof of the collapse, `high` still sent each row as a frame. With
the longer checksum that alone was 430 kbps, so the link dropped more blocks, and their repairs delayed the new rows.
Separately, the first estimate had a margin of one standard deviation, which the new packet sizes happened to exceed.

**Fix:** While the link holds the other classes, `high` has a frame interval of at least 200 ms. The margin is two
standard deviations until a packet sent at the new rate is acknowledged.

**Test:** That test, restored to its form before the checksum grew.

**Options and cost:** 2 of the 32 runs still exceed 2 s (seed 4: 2.3 and 2.6 s, flagged stale), and no first estimate is
too high. In the one that was traced, a block needs a repair during the catch-up, which costs a round trip. An interval
of 400 ms left 5 runs late. A false hold can add 200 ms to `high`'s lag.
