# A site that left a stream silenced the others, or looked healthy

An independent, model-made test of the clients removed one site of a shared stream. All others were reported as removed. It also found that
an open stream never marked the site (`client-removed-site-is-not-marked`), that a Python subscription ended
(`client-python-subscription-ends-after-site-removal`), and that a site which left the token's scope went silent
(`client-narrowed-token-silences-site`). Its reproduction is `client-removed-site-silences-shared-subscription`.

**Cause.** The relay handled one way to leave: a literal site, outside the plan, in a request with a site header, after a failure of its
replica. But the replicas of a removed site keep running.

**Fix.** One rule in the server. A resumed request drops each pattern that selects no site, and every awaited site that the caller can no
longer read gets `removed`. Each message checks that its site is planned. A forwarding twin takes `not_found` after a cursor for an outage,
since its peer has merely learned of the removal first.

**Test.** `TestSharedStreamOutlivesTheLastSiteOfAWildcard`, `TestSharedStreamReportsASiteThatLeavesTheTokensScope`,
`TestPlainStreamMarksARemovedSiteWhenOpenAndWhenResumed`.

**Cost.** One binary search per message, not measured.
