# An archived loss covered rows that backfill then delivered

**Found by:** the seeded simulation (seed 99000002 with power losses).

**Symptom:** Uncertain `lost` gaps lay between samples that lacked nothing.

**Cause:** A power loss took the last row of an extent whose other rows were pending. The ledger was over its capacity, and archived that row with the times of the whole extent, which backfill could no longer narrow.

**Fix:** A finished range stays in the ledger while it borders pending rows. That is part of the capability `rough-losses`.

**Tests:** `TestPowerLossesInAnOutageLeaveNoLostGapBetweenSavedRows`.

**Cost:** The ledger can keep two more ranges for each pending one.
