# A removed site's sealed files were never verified

An independent, model-made test of the operator's tools found it with simulated data. A damaged copy was still damaged after 12
periods. The reproduction is `operator-removed-site-is-never-scrubbed`.

**Cause.** Verification followed new snapshots and the time of the last entry, and a removed site has neither.

**Fix.** Each round of sealing verifies the files whose turn has come by the wall clock. After a start it begins at the last
applied entry.

**Test.** `TestScrubContinuesWhileTheSiteAppliesNoEntry`.

**Cost.** Each start can verify all files of a site that has been removed for over a day.
