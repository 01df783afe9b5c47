# A wide lane defeated decimation and was never shed

**Found by:** an independent test of the link.

**Symptom:** Four devices had 1,000 channels with a timestamp each. In a fade all were announced as decimated, 84% of
the values were stale, and no lane was shed.

**Cause:** The buffer was full after one scan and was sent without a request, so decimation skipped nothing. The device
still reported one decimated frame per interval. The frames waited in the gateway, where they made no lane count as
late.

**Fix:** The reported size covers all frames that a full buffer forces. A priority is also overdue if its queued frames
need longer than its deadline.

**Test:** `TestDecimatedSizeIncludesTheFramesOfAFullBuffer`, and `TestScenarios/deadlines.txt`.

**Options and cost:** Such lanes are now shed in turn. Decimating them would need a sparse buffer.
