# One cut-off twin stopped the search for a moved site

**Found by:** an independent, model-made test of the gateway's fixes (`second-core-cut-off-twin-stops-search`).

**Symptom:** A site moved during an outage, and one of its former twins was cut off from its peers. Values were still stale 60 s after the link had returned.

**Cause:** Since 99c5cc81, any datagram paused the search. The cut-off twin answered each probe, with the former placement.

**Fix:** The search goes on at its backoff for as long as the link is down. A gateway cannot tell a cut-off twin from a site without a quorum, so no
answer can justify a pause. A twin without the site is left once it has sent its placement, and is not dialed again within its turn.

**Test:** `TestSearchContinuesWithBackoffWhileTheLinkIsDown`. It replaces a test that required the pause, and keeps that one's limit of 40 dials in an hour.

**Cost:** With more than three twins, a site without a quorum spends a handshake per link and turn. Turns grow from 8 s to 5 minutes.
