# Pending rows read no_data once their lane had no channels

**Found by.** An independent test of devices.

**Symptom.** An outage read `no_data` until backfill filled it.

**Cause.** Only a frame of the same lane made earlier rows pending, and a lane without channels sends none.

**Fix.** A lane that no frame or checkpoint has brought to the present start is pending up to the time that the
registration states for the earlier starts' rows.

**Tests.** `TestRowsOfAnEmptiedLaneArePendingUntilACheckpointPassesThem`.
