# An edit of a channel during an outage stored its last reading twice

**Found by:** an independent, model-made check of a record against the promises, on simulated data. 0.5.0 has it for `interval`; the fix of states' names added it for `states`.

**Symptom.** History had two samples of one reading. After a renumbering, its time counted under a state that was never written.

**Cause.** The lane resumed with the unsent sample under the new list, and backfill sent it under the former one. The merge took samples of different definitions for different readings.

**Fix.** Samples with one scope and time are one reading under any definition, and backfill's definition is kept, because the row was written under it. Not resuming was rejected: a
source that learns an interval changes the definition too, and the value would stay stale.

`mergeVersion` stays. Raising it would discard every rebuilt rollup, including those whose samples have expired. A window that was rebuilt before the fix counts that sample twice.

**Test.** Four cases of `TestP3MergeKeepsOneSamplePerReading`; the reproduction is `core-list-change-in-outage-stores-reading-twice`.
