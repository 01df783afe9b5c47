# Python stayed on a twin that could not reach one of its sites

**Found by:** an independent, model-made test, on simulated data (`client-python-stays-on-partitioned-twin`).

**Symptom:** A subscription had no sample of one site for as long as a partition lasted, although other twins served it. A read raised `PartialError`.

**Cause:** A subscription was one request, and a call took the first reply.

**Fix:** The client asks the other twins for the unavailable sites, from their cursors, and keeps the request that gets some. A message counts only if it continues its
site's cursor, so two requests that carry a site neither repeat nor skip. Moving the whole stream had not helped, and a request per site would need 300 threads.
After a partial reply, later calls go to a twin whose reply lacks fewer sites.

**Test:** `TestEachSubscriberFollowsSitesThatNoNodeServesTogether`, `TestReadLeavesANodeThatLacksASite`.

**Cost:** While a site is down everywhere, each subscription and each client asks every twin once in 5 s. The site is reported unavailable until it is found.
