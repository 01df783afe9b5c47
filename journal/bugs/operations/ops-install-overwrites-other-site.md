# `install` gave one site's spool to another site's device

**Found by:** an independent test of the operator's tools.

**Symptom:** The second device's history had the first one's readings.

**Cause:** The directory is named without the site, and `install` replaced its credential.

**Fix:** `install` compares the role, site and name of both credentials, and refuses before it changes anything.

**Test:** The reproduction `ops-install-overwrites-other-site`.

**Options and cost:** Naming directories by site would have moved every installed spool. Files that are copied by hand
are not checked.
