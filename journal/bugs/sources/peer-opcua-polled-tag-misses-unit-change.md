# A polled tag stayed good after its unit changed

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-opcua-polled-tag-misses-unit-change`).

**Symptom:** After a change from kW to W, a polled tag was good at 1,500,000 kW.

**Cause:** Only the SemanticsChanged bit caused another check, and no Read result has it.

**Fix:** Each poll reads the units and definitions after the values, and discards a value beside a change of them. A
lost message causes a check too, and all items are checked every 10 s.

**Test:** `TestPolledValueWithAChangedUnitIsAFault`.

**Cost:** A second Read per poll for nodes with a unit, and a TranslateBrowsePaths and a Read for all nodes every 10 s.
A server that changes a monitored node's unit without the bit can still give wrong values until that check.
