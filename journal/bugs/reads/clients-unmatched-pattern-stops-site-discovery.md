# A wildcard without a site stopped the discovery of all others

**Found by:** an independent, model-made test of the clients: `clients-unmatched-pattern-stops-site-discovery`.

**Symptom.** After one pattern of a Go subscription had lost its last site, no added site was followed, and nothing said so.

**Cause.** Each later round of the discovery failed as a whole, with the error that is meant for a misspelled first request.

**Fix.** A round follows the sites of the other patterns.

**Test.** `TestWildcardWithoutASiteStopsTheDiscoveryOfNoOther`.
