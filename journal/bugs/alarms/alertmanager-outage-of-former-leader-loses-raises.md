# Raises that only a former leader had failed to post never notified

**Found by:** a review of the fix for a change of leader during an outage of Alertmanager.

**Symptom:** If only the leader could not reach Alertmanager, its successor posted each alarm's last raise, but no earlier
one that was over 10 minutes old.

**Cause:** A new leader inferred what was unposted from its own connection, which had worked.

**Fix:** Alertmanager has the missing fact, since each alert carries its raise's sequence. The new leader lists the alerts
before its first refresh. For each alarm whose last raise is missing, it posts the unacknowledged raises after the last
listed one.

**Cost:** The first refresh waits for that listing, for at most 0.5 s; changes do not wait. If Alertmanager has lost its
alerts just before a change of leader, as in a power cut of both, earlier unacknowledged raises notify again.

**Test:** `TestNewLeaderPostsTheRaisesOfAnOutageThatItHasNotSeen`, with none to all of four raises posted before.
