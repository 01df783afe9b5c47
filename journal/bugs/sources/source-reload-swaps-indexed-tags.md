# A reload tied an indexed address to another tag

**Found by:** an independent test of the connectors.

**Symptom:** After SIGHUP, `values.0.v` read the generator speed instead of the rotor speed.

**Cause:** `Resume` did not copy the ties.

**Fix:** It copies ties, machines, the kind of numeric times and the time unit. A restart still forgets a tie, and so
does a reload of an MQTT source. Keeping it there needs a stored format.

**Test:** `TestResumeKeepsTagOfIndexedAddress`, `TestResumeKeepsMachine`.

**Cost:** none. Speed was not measured.
