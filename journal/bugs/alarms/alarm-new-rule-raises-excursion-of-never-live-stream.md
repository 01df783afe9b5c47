# A new rule raised earlier excursions of a stream that was never live

**Found by:** the simulation of rule edits under random faults.

**Symptom:** Live frames in transit, and the backfill after them, raised alarms from before the rule's creation.

**Cause:** Such a stream was exempt from the comparison with the time of creation, because its clock can be years
behind.

**Fix:** Only timestamps that precede the creation by more than a frame can be in transit are exempt.

**What failed:** Testing only the first live sample. In seed 200331 the stream's first readings come by backfill.

**Test:** `TestNewRuleIgnoresEarlierLiveFramesOfAStreamThatWasNeverLive`,
`TestNewRuleCoversAStreamThatWasNeverLiveIfItsClockIsBehind`.

**Cost:** A clock that is behind by less than a minute plus the stale limit delays a new rule by its error, as on other
streams.
