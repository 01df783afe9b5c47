# Provisional twins refilled a restored site under the backup's rules

An independent, model-made test of the fixes of restores restored onto current directories, and started the catalog's twin 20 s late. An
excursion of a rule that was newer than the backup was never raised. The confirmation of installed revisions had introduced this. Its
reproduction is `backup-provisional-twins-miss-refilled-alarm`.

**Cause.** Two new twins cannot confirm a revision, so they proposed no configuration, and after 10 s the refill was saved under the
backup's.

**Fix.** After those 10 s a restored site takes the installed configuration if its revision descends from the backup's, and has not been
refused.

**Options.** Holding the refill back until the catalog answers would blind every site for as long as the slowest restore takes.

**Test.** `TestRestoredSiteTakesTheRulesOfACurrentDirectoryWithoutTheCatalog`.

**Cost.** If a rollout fell between the backups of the site and of the catalog, a directory that has missed it can configure the site until
`rollout --overwrite`.
