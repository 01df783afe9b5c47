# One Modbus address removed its neighbours

An independent test of the connectors made one of 20 adjacent registers answer with exception 01 or 06. None of the
other 19 had a value.

**Cause.** Exceptions 01, 05 and 06 were taken to be independent of the address, so their request was never split.

**Fix.** Every exception splits its request.

**Test.** `TestExceptionOfOneAddressSparesItsNeighbours`.

**Cost.** A server that is busy as a whole gets smaller requests, within the fifth of the time that failing ones have,
until they are merged again.
