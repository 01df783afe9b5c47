# After an upgrade and a restore, an added channel's lost readings read as `no_data`

**Found by:** an independent, model-made test of operations. The reproduction is `operator-restore-hides-loss-of-added-channel`.

**Symptom:** A channel was added under 23608a3 after the backup. The 95 rows that the restore lost were `lost` on the other channel, and
`no_data` on that one.

**Cause:** An earlier release's spool states only the first row that it has kept of a run. The deleted rows counted for the run before, whose
list lacked the channel.

**Fix:** The loss before such a run is also an `uncertain` one of the channels that this run has added. That is computed at the read, so it
needs no capability. It ends when the ledger archives the range, after 96 later finished ones.

**Test:** `TestDeletedRowsOfAnUpgradedSpoolCanHaveHadAnAddedChannel`.

**Cost:** The gap can begin before the channel existed.
