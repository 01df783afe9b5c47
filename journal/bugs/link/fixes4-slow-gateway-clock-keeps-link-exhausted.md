# A restarted gateway with a slow wall clock kept its link exhausted in the new day

**Found by:** an independent, model-made test of the fixes. The reproduction is `fixes4-slow-gateway-clock-keeps-link-exhausted`. No release had it.

**Symptom:** A site whose only link had spent its daily budget stayed blind after midnight, for as long as its gateway's clock was behind.

**Cause:** [The stored usage](second-core-new-gateway-overspends-in-shore-outage.md) refused every handshake, so the gateway never learned cluster time.

**Fix:** Only shore's total exhausts a link. Until it arrives, each path has its first handshake, and the link one more in each hour.

**Test:** `TestGatewayWithAnExhaustedStoredTotalStillDials`.

**Cost:** Each start on an exhausted link spends about 15 kB, as in 0.5.0, and an outage of shore about 100 kB a day more.
