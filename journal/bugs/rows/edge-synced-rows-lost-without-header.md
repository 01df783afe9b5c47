# Synced rows were lost because their file had no header

**Found by.** An independent test of devices.

**Symptom.** A device started on a full disk, and then wrote and synced 1,000 rows. After a change of a bound, all were
reported as damaged.

**Cause.** The header was written once. If that failed, the file still took rows, whose channel list was then stored
nowhere.

**Fix.** A file has no writer until its header is complete. Until then, each write creates it again and starts with the
header.

**Options.** Appending the header later would make `Open` search every file for it.

**Tests.** `TestRowsAfterARefusedHeaderSurviveAChangeOfChannels`.

**Cost and limits.** While the header is refused, each write opens and closes the file.
