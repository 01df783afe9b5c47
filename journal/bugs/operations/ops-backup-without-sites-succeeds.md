# `backup` replaced a good file with an empty one

An independent test of the operator's tools ran the daily backup on a drained twin. It exited 0 and left 23 bytes.

**Cause.** The node ended the stream after zero sites, and the command never looked at what it held.

**Fix.** `backup` fails without a site, and refuses to replace a file that holds a site which the new one lacks. It
prints the sites that it saved and those that it did not.

**Options and limits.** Printing alone would go unread in a scheduled job, and comparing with the topology would not
notice a replica that a rebalancing has moved.

**Test.** `TestBackupOfANodeWithoutSitesFails` and `TestBackupDoesNotReplaceAFileWithAnotherSite`.

**Cost.** The previous file is read once. After a move, the operator must put it aside.
