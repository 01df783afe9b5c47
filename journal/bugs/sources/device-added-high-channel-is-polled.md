# An added `high` channel was polled on a full server

**Found by:** an independent, model-made test of the sources, on simulated data (`device-added-high-channel-is-polled`).

**Symptom:** Four `low` channels kept the server's four items, and the new one missed its changes in a stop.

**Cause:** A working item was never given up.

**Fix:** After a start or reload, a node without room takes the item of the last one in the order of priority.

**Test:** `TestAddedHighChannelTakesTheItemOfALowerOne`.

**Cost:** The eviction counts as one source loss.
