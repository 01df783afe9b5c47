# A value was held over a scan that a sampling server had missed

**Found by:** `TestScansThroughNodeOPCUA`, which failed on a loaded machine.

**Symptom:** With the test and 2 or 4 busy loops on one core, 16 of 24 runs had samples that differ from the log.

**Cause:** node-opcua keeps only the last of two updates within 50 ms. The tag's next change counted as evidence for the
scans before it unless that very arrival was irregular. A starved server also lengthens the measured round trip, which
hid its delays.

**Fix:** Once any change or publish has been late enough for that, no value is held in the 250 ms before a change for a
minute. Nor is it ever in a scan without any change, for a tag that had changed in each. Omitting that tag's samples in
every scan was tried first, and cost 1.49 times the payload at `max_bound` on a punctual server.

**Test:** `TestNoValueIsHeldOverAnUnreportedChange`, `TestScansBeforeAChangeAreNotFilledAfterJitter`.
With 2 to 4 busy loops, 1 of 24 runs still failed, by a value that was held within a stall of 300 ms. Such stalls are now
left out too (`TestSampledConstantIsNotHeldAcrossAShortStall`), and 24 of 24 runs passed.

**Cost:** after such jitter, a simulated turbine that stamps only changes took 1.15 times the payload of rows, and 1.7
times at `max_bound`, in place of 1.0 to 1.15.
