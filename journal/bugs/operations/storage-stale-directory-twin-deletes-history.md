# One twin from an older deployment directory deleted history everywhere

An independent, model-made test of storage found it with simulated data. A replacement twin came from a copy of the directory that
preceded a longer `retention`. All twins adopted its plan, and deleted the history. The reproduction is
`storage-stale-directory-twin-deletes-history`.

**Cause.** Only a twin's cached revision was compared with an installed one. A twin without a cache, or with an outdated one, ran
the installed revision and passed it to its peers, its sites, the gateways and the catalog.

**Fix.** A twin has an installed revision confirmed before it uses it; see [the decision](../../decisions/installed-revisions.md).

**Options and limits.** A replacement that still runs 0.5.0 has the bug.

**Test.** `TestReplacementTwinFromAStaleDirectoryChangesNothing`, `TestTwinThatMissedARolloutTakesNoStaleDirectory`,
`TestInstalledRevisionNeedsWitnessesThatHaveARevision`.

**Cost.** An installed revision waits for the catalog or a majority of the twins. Only its revocations apply at once.
