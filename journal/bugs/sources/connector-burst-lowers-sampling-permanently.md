# A tag that once chattered kept a lower sampling rate

An independent test of the connectors let a contact chatter for 15 s, with `interval: 1s`. Of 24 later pulses of 450 ms,
history had 10 to 12, and no gap.

**Cause.** A fast tag is sampled once per `interval`, and nothing undid that.

**Fix.** The full rate is requested again when a sampling interval and a half has passed without a change. The lower
rate hides how fast a tag is, so it is also measured anew after 200 changes. History then had all 24 pulses.

**Test.** `TestThrottledSamplingReturns`.

**Cost.** A tag that stays fast has about 20 samples at the full rate after each 200.
