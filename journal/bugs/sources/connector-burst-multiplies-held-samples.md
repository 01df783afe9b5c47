# One burst multiplied all held samples

An independent test of the connectors changed one of 80 tags 16 times in 16 ms. Every constant then had 1,000 samples a
second, and the spool grew to 22 MiB in 35 s.

**Cause.** The step of held samples was the shortest period of any tag, and a resting tag's period never expired.

**Fix.** Held samples follow the configured interval, or a scan period at most a quarter below it. A tag's period stops
counting 20 periods after its last change. The same case now gives 10 samples a second and 290 KiB.

**Test.** `TestBurstDoesNotChangeTheRateOfHeldSamples`.

**Cost.** On a source that scans much faster than `interval`, held tags are absent from some scans. That cost was not
measured.
