# The device pinned the certificate of an HTTPS endpoint

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-opcua-https-endpoint-prevents-connection`).

**Symptom:** It never connected to a server that lists HTTPS endpoints first.

**Cause:** The choice of an endpoint ignored its transport.

**Fix:** Only `opc.tcp` endpoints are chosen.

**Test:** `TestEndpointOfAnotherTransportIsNeverSelected`.

**Cost:** A device that has pinned the wrong certificate needs its `server.der` deleted.
