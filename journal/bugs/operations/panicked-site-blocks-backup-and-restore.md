# One stopped site blocked the backup of the others, and could not be restored alone

**Found by:** a review of the containment of panics.

**Symptom:** While one site's replica was stopped by a panic, `backup` saved none of that twin's sites. The remedy for a
log entry that always panics was a restore, which needs empty data directories, and so rolled back every site.

**Cause:** A backup was all or nothing. `restore` began an unrelated lineage, which no replica with data joins. A stopped
replica never discarded its log, even after `recover`.

**Fix:** `backup` still fails and keeps its file, but writes the ready sites to `OUTPUT.partial`.
`restore --replace-site` gives one site a lineage that outranks the present one, as `recover` does. A stopped replica that
hears of such a lineage reopens empty. A discarded log also loses its mark of applied entries, because the new lineage uses
those indexes again, and a later `recover` would take them for committed.

**Test:** `TestPartialBackupHoldsTheSitesBesideAPanickedOne`, `TestReplaceSiteRestoresAPanickedSiteAndKeepsTheOthers` and
`TestMarkOfADiscardedLogConfirmsNoEntry`. On real processes, with a panic patched into one of two sites, values were fresh
2.6 s after the command, and all three replicas had all 445 rows of both sites.

**Options and cost:** A partial backup under the usual name would replace the file that the stopped site needs. The bad
entry is not skipped: it can be partly applied, and a peer that did not panic can have acknowledged its rows. The site
therefore stays down until an operator acts.
