# One large integer made negative readings faults

**Found by:** an independent test of the connectors.

**Symptom:** After one reading of 2^64-1, every -2 was a `sensor_fault`.

**Cause:** A channel without a type became `uint` for good.

**Fix:** A negative integer changes it back to `int`. In one batch of MQTT or OPC UA changes that needs both types, the
last decides and the others are faults.

**Test:** `TestNegativeIntegerFollowsUnsignedInteger`.

**Cost:** each change of type reopens the device; `fault_values` avoids that for a recurring marker. Speed was not
measured.
