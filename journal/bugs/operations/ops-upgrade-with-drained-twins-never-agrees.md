# A diverged leader kept a moving site down

**Found by:** an independent test of the operator's tools.

**Symptom:** After an upgrade with all three twins drained, one change of the leader left the site unavailable.

**Cause:** A diverged leader handed over only to planned replicas, and those could not become ready from its state.

**Fix:** It hands over to any ready voter.

**Test:** `TestDivergedLeaderHandsOverWhileTheSiteMovesAway`.
