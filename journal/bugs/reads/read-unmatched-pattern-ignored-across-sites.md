# A misspelled pattern was ignored if there were several sites

**Found by.** An independent test of reads.

**Symptom.** `aggregate '*/*/power_a' '*/*/powr_b'` gave a fresh sum of the first pattern alone.

**Cause.** Most reads failed only if all patterns together matched nothing. The check of the other reads stopped after
64 patterns, and refused former channels in history.

**Fix.** Every read with patterns checks each one that spans sites. `ListUnmatchedPatterns` asks a site about all of
them at once, so no limit is needed.

**Tests.** `TestEachPatternThatSpansSitesMustMatch`.

**Cost and limits.** Such a read takes one more small read per site, until each pattern has matched.
