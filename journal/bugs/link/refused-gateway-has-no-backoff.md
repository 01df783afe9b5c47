# A refused gateway dialled without a pause

**Found by:** a review of the fixes for revocation.

**Symptom:** A revoked gateway repeated its handshake with each twin four times a second, on the link that the other
gateway uses.

**Cause:** Every failed dial had the same pause.

**Fix:** A handshake that a peer ends, or a session that ends unanswered, doubles the pause up to 16 s. Timeouts and
network errors do not, so a link that returns is noticed as before.

**Test:** `TestRefusedGatewayBacksOff`.

**Options and cost:** A gateway that is accepted again can wait 16 s.
