# Rows of many channel lists read as a certain `no_data`

**Found by.** Reading the code, in a search for the cause of [a checker's reports](empty-lane-hides-its-skipped-rows.md). The simulation then showed it.

**Cause.** A registration states the last 16 lists of a run. After more changes since a backup, or within an outage, shore took the rows of the
omitted lists to have the last list that it knew. A channel which that list lacked had no missing rows.

**Fix.** A read takes the missing rows before a run's last 16 lists to have any channel. Pending ones are a `pending` gap, and lost ones make the
channel's gaps an uncertain `lost`. It changes no state, and works with every release of the device.

**Rejected.** Listing the run several times, which 0.5.0 refuses. Further registrations with the older lists, which live frames would overtake.

**Test.** `TestRowsOfManyListsThatShoreLacksArePending`, with a restore and with an outage.

**Cost.** In a run with over 16 lists, more `pending` gaps turn out empty. The mark of lost rows ends once 96 later losses of the device have
moved them to the store, which is part of `Apply`.
