# Backfill stayed stopped on idle twins after an overload

**Found by:** [a comparison of two builds](../../measurements/where-time-goes-overload.md#the-two-builds-on-a-scaled-fleet) on a simulated fleet. It is a regression of
[the fix of the oscillation](overload-level-oscillates.md).

**Symptom.** Backfill after an overload took 69 and 85 s, against 36 to 65 s before.

**Cause.** A fleet's level wavers while it is overloaded, and each dip counted as a relapse, which slows the fall up to 32 times. In a trace of 40 sites, the
level kept backfill stopped for about 45 s while the twin was about 5% occupied.

**Fix.** The slow fall protects `high`, so it applies only once a delay has exceeded 0.5 s. In the controller's model, backfill resumes 6 s after a
milder overload, instead of 46 s. The fleet was not measured again on a quiet machine. On a busy one, delays exceeded that limit with both builds.

**Cost.** Under a steady, mild overload, lanes change between decimated and whole more often, and entries wait up to 0.5 s at each relapse.
After a worse overload, [the wait remains](../../open/cluster.md#backfill-after-an-overload-that-delayed-high).

**Test.** `TestBackfillResumesSoonAfterAnOverloadThatDidNotThreatenHigh`.
