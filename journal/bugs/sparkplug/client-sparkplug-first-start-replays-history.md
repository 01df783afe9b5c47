# A publisher's first start replayed history back to another publisher's

An independent, model-made test of the fixes of the clients ran two publishers with one state directory, each with a token for one site. The
second sent 177 simulated samples from before its start. [The backfill of added sites](consumer-sparkplug-restart-skips-added-site.md) had
introduced this. Its reproduction is `client-sparkplug-first-start-replays-history`.

**Cause.** The other publisher's file passed for one of an earlier run, so the site looked added.

**Fix.** A file counts only if its publisher has seen one of the sites that this one may read.

**Test.** `TestOnlyASiteThatNoRunHasSeenIsBackfilledFromTheFirstStart`.

**Cost.** If every earlier site has left the plan too, an added one is filled only from the start.
