# A lost rollup file with two names ended a site's backups

An independent, model-made test of backups found it with simulated data. One twin had missed late rows, and then all copies of the
range were deleted. No twin became ready, and none gave a backup. The reproduction is `backup-lost-rollup-file-ends-backups`.

**Cause.** A file was lost only if every twin lacked the same name.

**Fix.** If a peer has lost a file that this twin does not list, the twin asks it for each of its own by name. It still adopts a
peer's replacement of a lost file. A backup directory keeps the last checkpoint from before a loss, which has the predecessor.

**Options and limits.** Asking every peer by name would mark as lost the files that a deferred restore has yet to copy.

**Test.** `TestFileThatIsLostUnderTwoNamesIsLost`, `TestFileIsNotLostIfAPeerWithAnotherLostFileHasIt`.

**Cost.** One more checkpoint, with its files, for as long as the loss lasts.
