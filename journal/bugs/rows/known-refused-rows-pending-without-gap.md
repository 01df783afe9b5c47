# A window was complete while its backward readings waited for backfill

**Found by.** A review of documented caveats.

**Symptom.** A window had completeness 1 and the maximum 20, and later 90.

**Cause.** Shore derived the times of missing rows from the live samples around them, which says nothing about refused
timestamps.

**Fix.** The spool records the times and channels of refused samples, across restarts. The device states those that
backfill has not delivered in 2 to 4 s. They are pending until their rows arrive, and lost if those are.

**Tests.** `TestStatedTimesOfRefusedSamplesArePendingUntilTheyAreSavedOrLost`,
`TestEveryPendingRefusedTimestampIsListedAfterACrash`, `TestRefusedTimestampIsStatedOnlyIfItWaitsForBackfill`.

**Cost and limits.** About 45 bytes per statement, and none while backfill keeps up. Beyond 8 ranges on the device or 32
on shore, the closest are joined, which widens the gap. Marking the stated times after damage to one row within a range
gave false `lost` gaps (seed 200728), so such damage has only its reported times.
