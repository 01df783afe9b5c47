# Machines that only a column `id` told apart shared a channel

**Found by:** an independent, model-made test, on simulated data.

**Symptom:** `time,id,wind` with the ids 1 and 2 in turns gave one channel both machines' readings, as good.

**Cause:** The column was ignored, because it is also the row number of a database's export.

**Fix:** [An id that recurs](../../decisions/id-columns.md) names a machine, and rows with a second id wait for that evidence. `probe` proposes the
filter, and MQTT keeps the id across a restart. An upgraded device applies a stricter test, also to JSON.

**Test:** `testdata/id_column.txt` of `record`, `TestMQTTChannelKeepsItsMachineAfterARestart`, `TestDiscoverMQTTFindsTheMachinesOfAnIDColumn`,
`TestUpgradedDeviceSkipsAMachineWhoseIDSharesTwoTimesWithAnother`.

**Cost:** A live table with row numbers waits 0.5 s once. On a new device, a counter that wraps or restarts within its first 4,096 values
needs `mapping.ignore`. [Two inputs](../../open/sources.md#a-tables-id-column) cannot be decided.
