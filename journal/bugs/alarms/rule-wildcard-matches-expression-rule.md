# A wildcard rule compared another rule's channel

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** `*_pressure < 2` raised a critical alarm on the result 0 of the rule `low_running_pressure`.

**Reproduction:** `rule-wildcard-matches-expression-rule`.

**Cause:** To the twins, the channel of an expression rule was an ordinary one.

**Fix:** A wildcard skips a channel with the name and the expression of a present rule, or of one of the last 1,024 former ones,
which devices and backfill can still have. A rule that names the channel keeps it.

**Rejected:** A mark in the channel list would need a capability of every device. A check in `apply` would miss the rules of
operators.

**Test:** `TestWildcardSkipsTheChannelOfAnExpressionRule`.

**Cost:** It needs the capability `alarm-episodes`.
