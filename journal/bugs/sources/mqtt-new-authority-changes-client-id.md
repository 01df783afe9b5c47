# Installing a device after the authority was replaced abandoned its MQTT session

**Found by:** an independent, model-made review.

**Symptom:** In a test of the adapter, the client ID changed, so the messages queued during the installation would be lost.

**Cause:** The ID is a hash of the installed credential's authority.

**Fix:** The device keeps its first ID if the new credential's authority had renewed the former one. Keeping it always would let a copy of the disk in another deployment take its messages.

**Test:** `TestClientIDOutlastsOnlyAReplacedAuthority`, `TestRenewalKeepsOneKeyUntilItsCertificateArrives`.

**Cost:** None. A device that missed the rotation starts a new session, and counts a loss.
