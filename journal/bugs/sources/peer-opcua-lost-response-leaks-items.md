# A lost response leaked monitored items

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-opcua-lost-response-leaks-items`).

**Symptom:** After one lost CreateMonitoredItems response, 10 tags stayed polled on a server with room for all.

**Cause:** The client knew an item only from the response.

**Fix:** Before it polls a node, it lists the server's items with GetMonitoredItems, and deletes those that it does not
know.

**Test:** `TestUnknownItemsDoNotTakeTheServersRoom`.

**Cost:** None. A server without that method keeps them until the subscription ends.
