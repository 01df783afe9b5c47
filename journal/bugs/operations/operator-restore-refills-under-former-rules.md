# A restored site evaluated its refill under older alarm rules

An independent, model-made test of the operator's tools found it with simulated data. The twins had directories from before a
rule, and the catalog's twin started late. The refilled excursion raised no alarm. The reproduction is
`operator-restore-refills-under-former-rules`.

**Cause.** A restored site committed any revision that no running twin exceeded.

**Fix.** It commits none below its backup's until the catalog, or every twin, has answered that no higher one exists.

**Test.** `TestRestoredSiteKeepsItsRulesUntilTheCatalogsTwinStarts`.

**Cost.** None was measured. The site serves meanwhile.
