# A cut-off twin's site list failed the export of the remaining sites

An independent, model-made test of the fixes of the clients removed a site while one twin was cut off. 17 of 30 exports with a wildcard
failed with `not_found`. [The union of the twins' lists](client-isolated-twin-hides-granted-site.md) had introduced this. Its reproduction
is `client-cut-off-twin-fails-export-of-remaining-sites`.

**Cause.** A site that any twin listed was read.

**Fix.** The client waits until most twins list or omit each site, and drops those that most omit.

**Options.** Ignoring `not_found` for a disputed site would omit a granted one without an error.

**Test.** `TestWildcardOmitsASiteThatOnlyAnIsolatedNodeLists`.

**Cost.** While two twins disagree and the third is silent, the lookup takes 2 s, and the export can still fail.
