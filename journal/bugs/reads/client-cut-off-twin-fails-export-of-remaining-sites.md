# A cut-off twin's site list failed the export of the remaining sites

An independent, model-made test of the fixes of the clients removed a site while one twin was cut off. 17 of 30 exports with a wildcard
failed with `not_found`. [The union of the twins' lists](client-isolated-twin-hides-granted-site.md) had introduced this. Its reproduction
is `client-cut-off-twin-fails-export-of-remaining-sites`.

**Cause.** A site that any twin listed was read.

**Fix.** `ListSites` states its revision, and the client drops a site that only earlier revisions have.

**Options.** Ignoring `not_found` for a disputed site would omit a granted one without an error. The first fix dropped the sites that most
twins omit. A further test broke that: with five twins, three outdated ones outvoted the catalog's quorum, and an export lacked a site and
exited 0 (`second-shore-cut-off-twins-outvote-granted-site`).

**Test.** `TestWildcardFollowsTheNodeWithTheLatestRevision`.

**Cost.** One field in the API. While a cut-off twin with 0.5.0 lists a removed site, the export still fails.
