# A fault value matched the next integer

**Found by:** an independent test of the connectors.

**Symptom:** With the fault value 0x7FFFFFFF, the `uint` reading 0x80000000 was a fault. No release had this bug.

**Cause:** The rounding of a 32-bit float applied to every channel.

**Fix:** It applies neither to a channel of the type `int` or `uint`, nor to the raw bits of Modbus registers.

**Test:** `TestFaultValueOfAnIntegerChannelIsExact`.
