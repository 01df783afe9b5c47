# One slow unit stopped all polled OPC UA tags

**Found by:** an independent, model-made test of the connectors, on simulated data (`clients-one-slow-unit-stops-all-polled-tags`). No release has it.

**Symptom:** While the unit of one `low` tag took 3 s to read, a polled `high` tag was always stale. Beyond `timeout`, no polled tag had a sample.

**Cause:** A poll read the units of all of its nodes itself, apart from the checks that isolate a slow node, and dropped its values if that failed.

**Fix:** That code is deleted. Polled values wait for the same checks as notifications. At a round trip of 40 ms, 20 s have 145 polls again instead of 103; 0.5.0 has 146.

**Test:** `TestUnitThatTimesOutStopsNoOtherPolledTag`.

**Cost:** Any change of a polled node's unit gives `sensor_fault` for about a second, as for a monitored one. Beside a unit that timed out, the others had 167 polls of 200.
