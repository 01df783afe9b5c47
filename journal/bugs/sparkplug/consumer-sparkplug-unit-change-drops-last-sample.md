# A change of unit kept a channel's last missed sample from the host

An independent, model-made test of the connectors respelled the unit of a slow channel while the host was offline. The host never got the
last reading before that. Its reproduction is `consumer-sparkplug-unit-change-drops-last-sample`.

**Cause.** The value is then `no_data` at the time of that reading, and the `DBIRTH` counted it as delivered.

**Fix.** A `DBIRTH` leaves the time of a `no_data` value to backfill.

**Test.** `TestLastSampleBeforeAChangeOfUnitIsBackfilled`.

**Cost.** A true `no_data` sample in a `DBIRTH` is repeated as a historical one.
