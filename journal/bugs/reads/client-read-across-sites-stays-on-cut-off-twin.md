# Reads across sites stayed on a twin that was cut off from its peers

**Found by:** an independent test of the clients.

**Symptom:** With four twins and one's replication port blocked, `get` and other commands lacked a site that the others served.

**Cause:** That twin still forwarded the site that it did not host, so its reply was a partial success. It could not know that
its peers were ready, because their reports arrive on the blocked port.

**Fix:** After a partial reply, the Go client asks its other nodes, and moves to one whose reply lacks fewer sites.

**Cost:** While a site is down everywhere, one call in 5 s goes to all nodes, and waits up to 0.3 s for a silent one.

**Test:** `TestCallLeavesANodeThatLacksASiteWhichAnotherServes`.
