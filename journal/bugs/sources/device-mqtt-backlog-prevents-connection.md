# A broker's backlog prevented every connection

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-mqtt-backlog-prevents-connection`).

**Symptom:** After a stop of 65 s at 2 Mbit/s, every attempt timed out, and the queue overflowed.

**Cause:** The broker sent its queue before the SUBACK, and the handshake collected it under one timeout.

**Fix:** The handshake ends at the first message, and the reader takes the SUBACK. The timeout of a large message
restarts with each 4 KiB.

**Test:** `TestBacklogBeforeTheSubackIsNoTimeout`.

**Cost:** None.
