# An unlisted first tag shifted the times of the others

**Found by:** an independent test of the connectors.

**Symptom:** Under `pitch,Time,wind,Time`, wind had pitch's time unless pitch was a channel.

**Cause:** Only listed channels counted as values.

**Fix:** Times use the same rule as qualities.

**Test:** `TestScenarios/siblings.txt`.
