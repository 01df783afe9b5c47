# Restarts of the twins took a backup link beyond its budget

**Found by:** an independent, model-made checker of recorded replies. The reproduction is `record-twin-restarts-exceed-link-budget`.

**Symptom:** After seven restarts of all twins, a link with a budget of 1,000 kB had carried 1,068 kB.

**Cause:** Once the primary link had connected, the gateway abandoned its running handshakes on the backup, which had become idle. Each twin repeated its flight of
940 bytes for 15 s to a closed socket.

**Fix:** A handshake goes on while the old session is silent. After one that has failed, the socket stays open until the twin gives up, and counts what arrives.

**Test:** `TestFlightsOfAnAbandonedHandshakeAreCounted`.

**Cost:** A socket for 17 s per failed handshake that a twin has answered. Flights to a gateway that has crashed in a handshake still go uncounted.
