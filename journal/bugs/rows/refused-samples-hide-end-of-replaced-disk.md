# Four wrong gaps of the seeded simulation at a run's end, and one at a damaged row

**Found by:** the seeded simulation. All data is simulated.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 15001013, repeated timestamps | A wiped disk's last row was in no gap. | The unknown end of a run is void if it holds a sample, and refused samples of the next disk lay in it. | An unusual distance between any samples within that end is an uncertain `lost` gap. |
| 16000051, the same | A rollback's destroyed rows lay in a certain `no_data` gap. | They continued refused timestamps, and the unknown end starts at the last accepted one. | The gap after a run's last row is uncertain if that was refused. |
| 14400162, dense | A later pause was an uncertain `lost` gap. | The next disk's first run was ten years ahead, so only its registration limited that end. | The first later run that is not in the future limits it. |
| 15000000, slow lanes | A rollback destroyed a reading between two that were 1.5 intervals apart, and there was no gap. | The interval showed that no sample was due in the downtime. | A next sample that is a quarter of an interval late refutes that. |
| 14400301, operators | The loss of a damaged row was only uncertain. | Decimation had skipped the row, and every such loss was uncertain. | If a channel with an interval has samples in both rows around a loss, the rule for undecimated rows decides. |

Archiving the new times is part of the capability `rough-losses`.

**Tests:** `TestRefusedSamplesHideNoDestroyedRow`, `TestDenseRandomFaultsOfDevicesThatOnceFailed`, `TestDestroyedReadingBeforeItsChannelWasDueIsInAGap`, which fails in another way without the
fourth fix, and `TestDamagedRowThatDecimationSkippedIsACertainLoss`.

**Cost:** A slow channel whose next sample after a crash is late has a short uncertain gap before it.
