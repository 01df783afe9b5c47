# A new directory was not synced into its parent

**Found by:** a first test of the order of syncs in `atomicfile` (J73). No loss was seen on a real disk.

**Symptom:** POSIX lets a power loss remove a node's new directory, or a device's new spool, with its synced files.

**Cause:** Only the directory that holds a file was synced. The twins' database already synced its ancestors.

**Fix:** `atomicfile.CreateDirectory` syncs the parent of each directory that it creates. The spool uses it too.

**Test:** `TestWriteSyncsTheFileAndEveryNewDirectoryEntry`.

**Cost:** One sync for each new directory.
