# A late Modbus response was dated back

An independent test of the connectors dropped the packets to pymodbus for 2.5 s. History had a value 3.3 s before the
register held it.

**Cause.** A response got the time of its poll after any delay up to `timeout`, but it can have been read at any time in
between.

**Fix.** A response that takes more than a second, and more than `interval`, gives no sample and a warning. Its time of
arrival would be as wrong if the delay was on the way back.

**Test.** `TestLateResponseGivesNoSample`.

**Cost.** A server that always takes more than a second needs an `interval` above its response time.
