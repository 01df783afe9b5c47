# A scan that a busy server missed was filled with held values

**Found by:** `TestScansThroughNodeOPCUA`, on a machine with a load of 100.

**Symptom:** Up to 10 of about 2,800 samples of a simulated turbine differed from the log.

**Cause:** One missed scan ended the protection of a busy source for the next 12.

**Fix:** A short interruption takes only two from the count of busy scans.

**Test:** `TestBusySourceStaysSuspectAfterAMissedScan`.
