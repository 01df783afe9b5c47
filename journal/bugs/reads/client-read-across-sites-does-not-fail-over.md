# A read across sites lacked a site that two twins served

**Found by:** an independent test of the clients.

**Symptom:** While a replaced twin copied one of two sites, `get`, `condition`, `aggregate` and `alarm list` named that site
as unavailable in 12 of 12 attempts.

**Cause:** A partial answer is a success, so the client kept that twin, and the twin forwarded only for a slow disk.

**Fix:** A replica that refuses a read says whether a peer has reported itself ready. A request that spans sites then goes to
the peers for that site. Forwarding after any refusal was rejected: a site that is down would delay the others by 4 s.

**Tests:** `TestReadAcrossSitesGetsARebuildingSiteFromItsPeer` and `TestRefusedReadSaysWhetherAPeerIsReady`.
