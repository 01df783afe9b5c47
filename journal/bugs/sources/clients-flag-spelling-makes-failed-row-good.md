# A failed row was good if its flag had another spelling, role or place

**Found by:** an independent, model-made test of the connectors, on simulated data (`clients-flag-spelling-makes-failed-row-good`,
`clients-fault-column-with-channel-is-ignored`, `clients-ok-column-role-makes-failed-row-good`, and its leads).

**Symptom:** The failed row was good with `valid` as `0.0`, `f`, `N` or `invalid`, with `ok` in `mapping.quality`, with a fault column that a channel also
read, with `wind_err`, with JSON's `"err": 3.0` or `"error code"`, and with a bad row quality beside an empty own one. With `ok` in `mapping.fault`, only the
failed row was good. Tables also ignored `mapping.identity`.

**Cause:** Whatever the reader did not recognize counted as good.

**Fix:** A flag has the usual spellings, and any other is refused. The roles `fault`, `quality` and `identity` apply to columns, and a name such as `ok` decides
a flag's sense.

**Test:** `testdata/flags.txt` of `record`.

**Cost:** On a new device, an unread whole number such as `yaw_err` beside the channel `yaw` needs `mapping.ignore`. An upgraded device gets the spellings and
the roles, and none of the refusals.
