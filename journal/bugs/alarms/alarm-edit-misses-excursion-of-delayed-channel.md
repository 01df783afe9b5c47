# An edit covered the earlier readings of a delayed channel

**Found by:** an independent test of alarms.

**Symptom:** A channel was written 6 s after its timestamps. Raising the threshold hid an excursion that had ended 2 s
earlier.

**Cause:** Any row of the lane with a later timestamp ended the former revision, even a row without the channel.

**Fix:** Only the channel's own samples do.

**Test:** `TestOtherChannelsRowsKeepTheFormerRuleOfADelayedOne`.

**Cost:** A slow channel keeps the former guards until its next sample, for at most a minute plus its stale limit.
