# One outdated twin removed a site from a subscription, or ended it

**Found by:** an independent, model-made test of the clients: `clients-outdated-twin-removes-site` and `clients-outdated-twin-ends-subscription`.

**Symptom.** A twin was cut off while a rollout added a token, or a site to one. When another twin restarted, a Go subscription ended with
`unauthenticated`, or dropped the site and skipped 11 s of simulated samples and a raise without `Missed`. a4617861 does so too.

**Cause.** The twin refused by a revision that it could not know to be current. [An earlier fix](client-cut-off-twin-reports-granted-site-as-removed.md)
had the Go client ask the others first, but it counted replies, and the same twin gave all of them.

**Fix.** It is now in the server, so it covers Python and plain HTTP too. A twin that knows of a higher revision, or that hears neither a ready
replica of the catalog nor most twins, answers `unavailable` for a token, a site or an access that its revision lacks. A revoked or expired token
is still `unauthenticated`.

**Cost.** During a loss of quorum, a mistyped token or site gets `unavailable`, with a message that names it. If a client reaches only such a twin, a
stream that has a removed site waits as a whole.

**Tests.** `TestOutdatedNodeRefusesNothingThatALaterRevisionCanAllow`, `TestOutdatedNodeAloneRemovesNoSiteOfAStream` and `TestOnlyATwinWithoutAMajorityIsCutOff`.
