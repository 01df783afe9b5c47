# A fast-forward after an interrupted replay lost alarm events

**Found by.** An independent, model-made test of the [fast-forward](../../decisions/fast-forward.md), before its release.

**Symptom.** A twin was killed during a replay that had passed the start of an epoch. After its next start it lacked confirmed alarm events for good, and was ready.

**Cause.** It asked its peer only for the writes after the highest entry that it had ever applied. But an entry that is applied again can undo later ones: the
start of an epoch deletes the later events, and a key that is written twice goes back to its first value.

**Fix.** A replay stores its position before each entry's writes, and the twin asks from there. Without the capability it asks from its snapshot,
because an earlier release stores no position.

**Test.** `TestFastForwardRestoresWhatAnInterruptedReplayHasUndone`.

**Cost.** One more small write per replayed entry, as for a new one.
