# PromQL counted a stale slow channel

**Found by.** An independent test of reads.

**Symptom.** A sum included a stopped 30 s channel at an age of 34 s.

**Cause.** History holds a last sample until the gap threshold, which exceeds a slow channel's stale limit.

**Fix.** The last sample holds at most until its stale limit.

**Tests.** `TestLastSampleOfASlowChannelEndsAtItsStaleLimit`.
