# A cut-off twin told a subscription that a granted site was removed

An independent, model-made test of the fixes of the clients failed a Go subscription over through a twin that had missed a rollout. It
skipped 4 or 5 simulated samples without `Missed`. The reports of removed sites had introduced this. Its reproduction is
`client-cut-off-twin-reports-granted-site-as-removed`.

**Cause.** The client believed one twin, whose plan needs no quorum, and dropped the site's cursor.

**Fix.** It tries the other twins first, as it does for an unavailable site.

**Options.** The twin could confirm its revision with its peers before it reports a removal. That costs a round of requests per stream, and
twins with 0.5.0 refuse the site anyway.

**Test.** `TestStreamLeavesANodeThatAloneReportsARemovedSite`.

**Cost.** A real removal makes each stream that has the site reconnect twice. [A later fix](clients-outdated-twin-removes-site.md) covers Python, and
the case that only a cut-off twin answers.
