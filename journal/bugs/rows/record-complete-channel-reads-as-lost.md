# A channel that lacked no reading had certain `lost` gaps

**Found by:** an independent, model-made checker of recorded replies. The reproduction is `record-complete-channel-reads-as-lost`.

**Symptom:** A decimated lane's spool overflowed. An exact channel had sent every reading live, and yet had 331 certain `lost` gaps, a
completeness of 0.35, and a mean of 491 in place of about 350.

**Cause:** A decimated frame marked its rows as missing on every channel, and their loss made certain gaps.

**Fix:** A frame that has a channel's sample for each of its rows proves that channel complete. That changes `Apply`, so it is the capability
`complete-channels`. For the other channels shore cannot know, so those gaps are `uncertain`. That is decided at the read, and so also
corrects stored gaps.

Taking every exact channel for complete was rejected: decimation skips its repeated values. A channel that is complete, but not sampled in
every row of its device, still gets uncertain gaps.

**Tests:** `TestLossOfDecimatedRowsMakesNoCertainGapInACompleteChannel` and `TestMissingTimesMatchTheModel`.

**Cost:** A real loss of decimated rows is now `uncertain` too.
