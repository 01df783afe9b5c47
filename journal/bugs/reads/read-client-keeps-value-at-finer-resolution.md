# A subscription kept a value when the time resolution became finer

**Found by.** An independent test of the read paths.

**Symptom.** The held value stated the new resolution, although its time had the old one. The twin had dropped it.

**Cause.** The client had its own copy of the twin's rule, without this case.

**Fix.** Both call `Channel.CanHoldValueOf`.

**Test.** `TestHeldValueIsDroppedAtAFinerTimeResolution`. It failed before the fix. The reproduction on real processes
and its control give the right result.

**Cost.** None.
