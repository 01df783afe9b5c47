# A device could not start on a disk that refuses a new file

**Found by.** An independent test of devices.

**Symptom.** With no free inode, the device exited with status 1 and sent nothing.

**Cause.** `Open` tolerated a failed write, but needed an open file.

**Fix.** The active file can lack a writer, and each write tries to create it. A spool on a disk that has become
read-only opens too.

**Options.** Tolerating every error would hide a wrong configuration, so a missing permission, or a read-only directory
without a spool, still fails `Open`.

**Tests.** `TestOpenSucceedsOnADiskThatRefusesANewFile`.

**Cost and limits.** A read-only disk does not store the boot count.
