# History pages skipped streams after a changed channel list

**Found by.** An independent test of the read paths.

**Symptom.** After a rename between two pages, three of four streams were missing, and the result looked complete.

**Cause.** A page token names a channel, and the next page continued from that channel's index in the present list.

**Fix.** Pages take a device's streams in order of name, and continue at the first name that is not below the token's.

**Test.** `TestHistoryPagesAreCompleteAcrossAChangedChannelList` renames, reorders and deletes channels. It failed
before the fix. The reproduction on real processes and its control give the right result.

**Cost.** `GetHistory` lists a device's series by name. Their order was not documented.
