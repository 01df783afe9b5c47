# A slow tag made all held tags stale

An independent test of the connectors served constants and a counter with a period of 8 s. After two minutes, the `high`
constants were stale in a quarter of all reads.

**Cause.** Every scan waited for the counter from half a scan period before its next change, and the counter had set
that period.

**Fix.** Waits for held samples use their step, which is at most the configured interval. The greatest age in the same
case is now 0.7 s.

**Test.** `TestSlowCounterDoesNotAffectOtherTags`.

**Cost.** None is known.
