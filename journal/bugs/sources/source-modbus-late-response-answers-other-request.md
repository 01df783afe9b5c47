# A late Modbus response gave registers the values of others

**Found by:** an independent test of [the fix for silent addresses](source-modbus-silent-address-makes-others-stale.md), which made it likely.

**Symptom:** A simulated relay answered on its newest connection. After a response of over 1 s, `holding:4` to `7` were
saved as good with the values of `holding:0` to `3`, in 7 of 8 stalls.

**Cause:** The device reconnects after an abandoned request, and the library numbers each connection's transactions from
1. A response has no address, so two requests of one length were indistinguishable.

**Fix:** The transaction ID continues across connections and sessions, from a random start. The library exposes neither
the ID nor its socket, so the device now frames its four read requests itself.

**Test:** `TestLateResponseOnANewConnectionAnswersNoOtherRequest`.

**Cost:** About 70 lines more. A change of the timeout no longer needs a new connection.
