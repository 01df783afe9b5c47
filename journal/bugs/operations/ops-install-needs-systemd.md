# `install` failed without systemd

**Found by:** an independent test of the operator's tools.

**Symptom:** The node was neither copied nor started.

**Cause:** The units and the user were installed unconditionally.

**Fix:** They are installed only where systemd is. Under systemd, characters that a unit's name cannot hold become
underscores; no test runs that path.

**Test:** The reproduction `ops-install-needs-systemd`.
