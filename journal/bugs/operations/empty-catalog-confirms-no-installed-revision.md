# Twins with an empty catalog confirmed no installed revision

**Found by:** a hang of `TestTwoTwinsConfirmARevisionThatReplacesTheThird`, which killed all twins right after their first start.

**Symptom.** Two twins never applied the revision that replaced the third, so the site stayed down.

**Cause.** A twin is no witness while its catalog can hold a revision that it has yet to load. It took every catalog without a revision and a quorum for such a one.

**Fix.** It answers once its replica has applied its snapshot and the entries that it knows to be committed. There is no cost.

**Test.** `TestTwinIsAWitnessWhileItsCatalogHasNeitherARevisionNorAQuorum`.
