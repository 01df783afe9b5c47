# A deployed wildcard on expression rules never fired if its devices registered after the upgrade

**Found by:** an independent, model-made test of upgrades: `operator-activation-disables-wildcard-rule`.

**Symptom.** `trip_* > 0`, which 0.5.0 had deployed, had no stream if the devices were offline during the upgrade, or the twins later started empty.

**Cause.** [Its exemption](deployed-wildcard-loses-its-only-streams.md) was decided once, from the channel lists that were known at the activation.

**Fix.** A rule without a stream at the activation, or a new one in an epoch's first plan, selects such channels until any device gives it another stream.
All devices are then bound again.

**Its own bug.** On a new site with several kinds of device, a wildcard then compared an expression rule's channel until the first device with an ordinary match
had registered. An independent, model-made test of the fix showed that false critical alarm: `fixes-new-site-wildcard-raises-false-alarm`. `apply` now lists one
ordinary match of such a wildcard among the plan's watched channels, which every release accepts. Under a plan that 0.5.0 has signed, the rule behaves as in 0.5.0 until then.

**Tests.** `TestDeployedWildcardSelectsExpressionRulesOfLaterDevicesUntilItHasAnotherStream`, `TestWildcardWithAnotherPlannedStreamSkipsExpressionRulesOnANewSite` and
`TestOrdinaryMatchOfAWildcardBesideAnExpressionRuleIsWatched`.
