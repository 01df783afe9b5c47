# A quick restart during maintenance waited 3 s for a state that nobody could verify

**Found by:** an independent, model-made test of the [fast-forward](../../decisions/fast-forward.md), which had introduced it:
`core-maintenance-restart-waits-for-unverifiable-state`.

**Symptom.** While one twin was down, one of four quick restarts of another left the site unavailable for 3.2 to 3.6 s.

**Cause.** The survivor was still ready, so the restarted twin asked for its state. That is sent once it is verified, which only the requester
could do, and it applies nothing while it waits.

**Fix.** A twin refuses at once if its state is unverified and no third replica is ready. The requester then replays its log. Sixteen restarts took 0.1 to 0.3 s.

**Test.** `TestQuickRestartBesideAStoppedTwinWaitsForNoStateThatNobodyCanVerify`.
