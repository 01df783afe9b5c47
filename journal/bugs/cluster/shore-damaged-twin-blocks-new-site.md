# A set-aside database blocked a new site

An independent test of shore added a site while a twin was down, which then started with a damaged database. The site
never started.

**Cause.** Such a twin cannot tell which sites it held, so it reports each as discarded, and one such report refused the
bootstrap.

**Fix.** That report is outweighed if the twin has heard of no lineage of the site, and the site's other two nodes hold
other sites' data and deny having this one.

**Options and limits.** Ignoring any single report would start an empty site after one damaged and two emptied disks. A
new deployment with one damaged twin looks the same as that, so it still waits until that twin's data directory is
emptied.

**Test.** `TestSiteStartsAlthoughOneNodeHasSetItsDatabaseAside`.

**Cost.** None.
