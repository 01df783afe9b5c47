# A Modbus address that closed the connection removed its neighbours

An independent test of the connectors used a mock server that closes the connection at one of four adjacent registers.
None had a value after 30 s.

**Cause.** Only an exception or a timeout split a request, so each session repeated the same one.

**Fix.** A request that ends a new connection, or gets a malformed response on it, is isolated like one that times out. On
a used connection it is first repeated on a new one. Otherwise each restart of the server would blame a valid address.

**Test.** `TestAddressThatClosesTheConnectionSparesItsNeighbours`.

**Cost.** Such an address costs the server two connections every 10 s, like a silent one.
