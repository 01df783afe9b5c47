# A watch repeated one excursion after a device's restart

**Found by.** An independent test of the core, before the change that caused it was released.

**Symptom.** A watch sent `undetermined` and `true` for each sample of the first frame.

**Cause.** The feed assumed a missing reading before every sample of a channel that the frame names as omitted.

**Fix.** It does so only if the frame's own rows lack samples. Otherwise the omission precedes the first sample.

**Tests.** `TestWatchIsInterruptedWithinAFrameOnlyIfThatLacksSamples`.
