# `restore` skipped a site that an earlier release had removed

**Found by:** an independent test of the operator's tools, on real processes.

**Symptom:** `backup` saved the site, but every twin skipped it in a restore. It was empty when it was added again.

**Cause:** That release dropped a removed site from the topology, so the site had no first replica.

**Fix:** The topology's first node restores such a site. Its replicas copy it from there once it is planned again.

**Test:** `TestRestoreKeepsASiteThatTheTopologyLacks`.

**Cost:** That twin keeps the site's disk space and memory, like those of any removed site.
