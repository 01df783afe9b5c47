# A slow tag hid a server's stall

An independent test of the connectors stopped a server for 4 s whose only regular tag changed every 9 s. History had 30
samples and no gap within the stall.

**Cause.** A delay counted as a stall only above half of the scan period, which that tag had set.

**Fix.** The stall limit depends on no period.

**Test.** `TestSlowCounterDoesNotAffectOtherTags`.

**Cost.** None is known.
