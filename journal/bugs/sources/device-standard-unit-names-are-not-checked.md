# The unit check missed OPC UA's standard names

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-standard-unit-names-are-not-checked`).

**Symptom:** Nodes in `W·h`, `N·m`, `V·A` and `r/min` were good in channels with kWh, kNm, kVA and rad/s.

**Cause:** Only the `DisplayName` was compared, and only in ASCII spellings.

**Fix:** The symbols of UNECE Recommendation 20 are aliases, and the `UnitId` is compared too. A channel whose own unit
is unknown remembers the source's first one, like a scaled channel.

**Test:** `TestStandardUnitSymbolsAreCompared`, `TestChannelWithAnUnknownUnitNoticesAChange`,
`TestOPCUAUnitIsComparedByItsID`.

**Cost:** A node whose name and ID contradict each other is a `sensor_fault` in an unscaled channel of that quantity.
