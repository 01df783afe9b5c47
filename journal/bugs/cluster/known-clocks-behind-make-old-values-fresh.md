# With slow twin clocks, a 90 s old value was fresh

Superseded by [A device's clock that leads cluster time](../../decisions/device-clock-lead.md).

**Found by:** a test of the documented limits, on real processes.

**Symptom:** All twins started 90 s behind, and a source delivered 90 s late. Its values had an age of 0.1 s. A reading
without a timestamp was dated 90 s early, unmarked.

**Cause:** A device whose wall clock led cluster time by over 60 s took its own clock to be wrong. With two clocks, the
two cases look the same.

**Fix:** Heartbeats carry the gateway's wall clock as a third. The 60 s count from the later of it and cluster time.
Where device and gateway agree against cluster time, `Write` marks its rows as estimates until the wall clock and
cluster time agree again. If the gateway's clock is as wrong as the twins', the device's is still outvoted.

**Options:** Charging any lead would make every device with a wrong wall clock and a right source stale. Marking every
step at the first mapping would mark all rows of devices without a real-time clock. Neither was built.

**Test:** `TestLateReadingsKeepTheirAgeWhileClusterTimeIsFarBehind` and
`TestTwoWallClocksDisputeClusterTimeUntilEitherSideIsRepaired`.

**Cost:** LAN protocol version 5. If device and gateway share a wrong clock, right `Write` timestamps are marked; if
that clock is ahead, the device's `WriteAt` values are stale.
