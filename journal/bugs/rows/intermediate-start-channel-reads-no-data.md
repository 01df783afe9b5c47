# Lost and pending rows of a start within an outage read as `no_data`

**Found by.** An independent audit of recorded replies under faults, on real processes with simulated readings.

**Symptom.** A device changed its channel list twice while its rows waited. A channel that only the list in between had,
or had in another lane, read `no_data` where its readings were pending or dropped by a full spool.

**Cause.** A missing range has times only for the channels of the lists at its two ends.

**Fix.** A range that spans a whole start gives its reason to the gaps of other channels: `pending` to any channel, and
`lost` with `uncertain` to those that a known list has in that lane. A channel's own ranges take precedence.

**Tests.** `TestChannelOfAnIntermediateStartHasTheGapsOfItsLane`,
`TestChannelOfAnIntermediateStartIsLostBeforeItsFirstBackfill`.

**Cost and limits.** The gap is as long as the whole range. A channel whose list never reached shore is an unknown
stream.
