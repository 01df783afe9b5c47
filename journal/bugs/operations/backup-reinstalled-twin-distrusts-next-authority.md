# A twin that was installed again during the authority's rotation never rejoined

An independent, model-made test of the fixes of rollouts saw `certificate signed by unknown authority` for good. The confirmation of
installed revisions had introduced this. Its reproduction is `backup-reinstalled-twin-distrusts-next-authority`.

**Cause.** A provisional twin has no revision in force, so it never learned the second authority, and could not reach the twins that would
confirm its revision.

**Fix.** It takes the installed revision's step of a rotation at once, as it does that of a revision that it refuses.

**Test.** `TestProvisionalTwinTrustsTheAuthoritiesOfItsInstalledRevision`.
