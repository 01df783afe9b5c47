# After a shorter retention, saved rows read as `no_data`

**Found by:** an independent test of shore.

**Symptom:** Twenty saved readings after the horizon were hidden, while a 10-minute window still counted them.

**Cause:** The uptime before which spans expire assumed marks at 1/64 of the present retention. The stored marks had the
spacing of the former one, so that uptime overtook the horizon.

**Fix:** The clock keeps the mark of the horizon, and the expired uptime is derived from it.

**Options:** Interpolating between marks would move the horizon sooner, but is wrong across downtime. It was not built.

**Test:** `TestRowsAfterTheHorizonStayReadableUnderAShorterRetention`.

**Cost:** For one period after the change, history can be longer than the new retention by 1/64 of the old one.
