# A survivor's slow disk cost an election several terms

**Found by:** a simulated fleet in which a zone was paused while another twin's writes took 450 ms.

**Symptom:** The election took three to five terms and up to 2.2 s.

**Cause:** A vote's timeout followed only the replica's own disk. The fast survivor began a new term before the slow one had written its
vote. If the slow one won, it handed over, which took a second election.

**Fix:** The timeout also follows the fastest other voter that answers. A replica with a slow disk campaigns after the others.
[A silent zone](../../decisions/silent-zone.md) has the figures.

**Test:** `TestFastSurvivorWinsInOneTermBesideASlowDisk`.
