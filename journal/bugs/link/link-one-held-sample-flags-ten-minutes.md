# One held sample flagged a widened tag's measured samples for ten minutes

**Found by:** an independent, model-made test of the link. The reproduction is `link-one-held-sample-flags-ten-minutes`.

**Symptom:** 20 s after its last held sample, about half of a widened tag's samples were `held`. A watch with `require_measured` was undetermined 59 to 76 times in 20 s.

**Cause:** With compact marks, the encoder reported a channel as holding for 10 minutes, to save the flag that changes from frame to frame.

**Fix:** A channel is holding only in a frame with a held sample, as in 0.5.0. Only the encoder changes.

**Test:** `TestWidenedFrameWithoutAHeldSampleHasNoExtraFlags`.

**Cost:** 0.74 bits per widened channel and frame; see [the decision](../../decisions/compact-marks.md#the-holding-timeout).
