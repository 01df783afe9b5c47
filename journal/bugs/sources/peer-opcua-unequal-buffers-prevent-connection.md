# A server's limits were applied in the wrong direction

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-opcua-unequal-buffers-prevent-connection`).

**Symptom:** The device could not get the endpoints of a server with a small receive buffer. A response above the limit
for requests ended the connection (`peer-opcua-request-limit-applies-to-responses`).

**Cause:** gopcua takes the Acknowledge's values for the client's own. The workaround covered only the buffers, and not
the discovery.

**Fix:** After the handshake, the socket is wrapped anew with the right limits, for both connections. That replaces the
second attempt with equal sizes.

**Test:** `TestServersLimitsApplyOnlyToRequests`.

**Cost:** None.
