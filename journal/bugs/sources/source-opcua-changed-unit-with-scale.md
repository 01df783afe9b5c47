# A changed unit was ignored in a channel with a scale

**Found by:** a review of the journal and the documents.

**Symptom:** After a node changed from W to kW, a channel with the scale 0.001 had good values that were 1,000 times too
small.

**Cause:** The channel list does not state the unit that a scale converts from.

**Fix:** The first known unit is remembered, for OPC UA in `source-channels.json`, until the scale, offset or unit of
the channel changes.

**Test:** `TestScaledOPCUAValueWithAChangedUnitIsAFault`, `TestSourceUnitOutlastsARestartButNotANewScale`.

**Cost:** the file has two more optional fields.
