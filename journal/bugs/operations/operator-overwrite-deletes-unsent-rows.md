# `rollout --overwrite` shortened a spool without consent

An independent, model-made test of the operator's tools found it with simulated data. An overwrite from an older copy of the
deployment directory undid a longer `spool_retention`, and a device dropped 10,000 unsent rows. The reproduction is
`operator-overwrite-deletes-unsent-rows`.

**Cause.** The overwrite compared only the twins' settings with the revision in force, and the spools with its own directory's.

**Fix.** It reads each device's limits from the revision in force, and asks before it lowers one.

**Test.** `TestOverwriteRevokesAnotherCopysNewNodeAndAsksAboutItsSpools`.

**Cost.** A script that does so needs `--yes`.
