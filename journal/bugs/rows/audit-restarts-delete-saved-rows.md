# A device deleted saved rows after 64 restarts

**Found by.** An independent audit of recorded requests.

**Symptom.** After 90 restarts and a restore, history had 0 of 200 saved readings, although the spool was nearly empty.
With over 64 offline starts and a clock that resets, estimated times also overlapped.

**Cause.** A run that writes before it knows cluster time needs a time shift, and a progress record holds 64. Overflow
deleted the saved rows of the oldest shift, and gave its pending rows another run's.

**Fix.** Overflow moves the oldest 32 shifts to an immutable file, which is deleted with its rows. A placeholder in the
progress record marks the rows as estimates if that file is damaged.

**Options.** Joining equal shifts helps only with a right clock. A longer list would be written again at every sync.

**Tests.** `TestRefillHasEveryRowAtItsTimeAfterManyStarts`, `TestEstimatedTimesAscendAfterManyOfflineStarts`,
`TestRowsOfADamagedShiftFileHaveEstimatedTimes`, `TestShiftFilesAreDeletedWithTheirRows`.

**Cost and limits.** The spool has a new kind of file, `*.shifts`, of about 1 kB per 31 starts, outside its size limit.
The format's version stays 4. A power loss before that file's first sync can leave its rows with uncorrected times,
marked as estimates.
