# A new deployment waited for a twin whose empty database was damaged

**Found by:** a simulation of damaged databases.

**Symptom:** One twin's database was set aside before any site had started. The first site then never started.

**Cause:** That twin could not tell whether the database had held the site, and one damaged and two emptied copies must not
start empty. This was first judged to have no fix, but the fact can be kept outside the database.

**Fix:** A new data directory gets the file `UNUSED`. It is durably removed before the first write with a site's data. A
database that is set aside while the file exists counts as empty.

**Test:** `TestFirstSiteStartsAlthoughOneNodeHasSetItsDatabaseAside`. `TestOneDamagedAndTwoEmptyDisksCreateNoSite` covers
the file's removal.

**Cost:** Two syncs in the life of a data directory. One that an earlier release has created behaves as before.
