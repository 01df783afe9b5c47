# The search closed the session in which it had found the site

**Found by:** an independent, model-made test of the gateway's fixes (`second-core-search-closes-session-that-found-site`).

**Symptom:** A site moved while both links were down, and only the inactive one returned. It came up and went down again, and values were fresh only after 14 s.

**Cause:** Since 99c5cc81, any datagram, or a link that was up, ended the sessions of the twin being dialed unless the placement listed it. On an inactive link
a twin acknowledges without sending a placement, so the former placement decided.

**Fix:** The sessions stay until that twin has sent a placement or its turn has ended. The turn does not end while the link is up, which also covers a
lost placement. A twin without the site falls silent then, and is left like any unlisted one.

**Test:** `TestSearchKeepsASessionUntilItsTwinSendsAPlacement`.

**Cost:** A handshake of the search that is under way when the link returns is completed.
