# A slow upload of a channel list was repeated

**Found by:** an independent test of the link.

**Symptom:** Copies of a 124 kB list kept `normal` stale for 102 s on 48 kbps.

**Cause:** The twin asked another device every 5 s, and could not see that fragments were arriving.

**Fix:** It asks nobody else while a live gateway has delivered a part of a control message.

**Test:** `TestNoSecondUploadIsRequestedWhileOneProgresses` and `TestUploadIsPartialOnlyWhileItsGatewayDeliversIt`.

**Options and cost:** The same run now sends 160 kB instead of 750 kB. A link outage during an upload can still cause
copies.
