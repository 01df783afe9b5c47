# Removing a site ended the watchers of all sites

**Found by.** An independent test of reads.

**Symptom.** `watch '*/*/speed'` exited with `not_found` after another site was removed.

**Cause.** The client took the removed site's error as final, and cancelled the others. Every site's request also
carried the other sites' patterns.

**Fix.** Each site gets only its own patterns. For a site that is gone, the handler receives an empty snapshot and an
outage, and the client asks again every 10 s. An added site that a node does not know yet is treated likewise.

**Tests.** `TestRemovedSiteDoesNotEndTheOtherSites`.
