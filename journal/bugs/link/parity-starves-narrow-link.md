# On a narrow link, parity made `normal` stale without a further step

**Found by:** the work on [the narrow link](link-narrow-link-leaves-all-stale.md). The reproduction is `link-narrow-link-leaves-all-stale` with 300 devices and 16 kbps.

**Symptom:** `normal` was stale for 40 and 43% of the time in two runs, and `high` for 9 and 1%. The reported demand was 6 kbps on a full link.

**Cause:** The allocator reserved 30% of `high`'s rate for parity. Below about 25 kbps, a packet takes longer than the parity's delay, so each block got one of its own size.

**Fix:** The reservation is all of `high`'s rate there, and half of it where two packets fit. One run then had `normal` stale for 2% and `high` for 0%.
Sending no parity there was tried: `normal` gained more, but `high`'s 99th percentile rose from 1.7 to 2.5 s.

**Test:** `TestParityOfANarrowLinkLeavesNormalFresh`.

**Cost:** `high` is widened earlier on such a link.
