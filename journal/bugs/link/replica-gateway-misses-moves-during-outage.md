# A gateway never found a site that had moved during an outage

**Found by:** an independent, model-made test of replication. The reproduction is `replica-gateway-misses-moves-during-outage`.

**Symptom:** After the link's repair, the gateway dialed only three twins that had been retired meanwhile.

**Cause:** It had stopped its sessions to the other twins, and only a placement or a revision started sessions.

**Fix:** While the link is down, it dials one more of its configured twins at a time, each for a quarter of the outage so far, from 8 s to 5
minutes. Dialing all at once would make every recovery of a thin link wait for a handshake with each twin of the fleet.

The first fix dialed the next twin every 8 s, also while the site only lacked a quorum. An independent, model-made test measured 70 MB a day on a
metered standby (`replica-site-search-spends-metered-standby`).

**Tests:** `TestGatewayFindsASiteThatHasMovedDuringAnOutage` and `TestSearchContinuesWithBackoffWhileTheLinkIsDown`.

**Cost:** With more than three twins, an outage of over 8 s has one more handshake in progress per link.
