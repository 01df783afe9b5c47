# A server's limit on browse paths disabled the check of units

**Found by:** a review of the connectors.

**Symptom:** node-opcua with a limit of 20 paths per request had 30 nodes in W. Their values were good in kW
channels, with a warning.

**Cause:** The first refused request ended the check of all nodes.

**Fix:** A request with too many operations is halved.

**Test:** `TestOPCUAUnitsAreCheckedWithinTheServersLimit`.

**Cost:** None. A server that fails the request in another way is still read unchecked, with the warning.
