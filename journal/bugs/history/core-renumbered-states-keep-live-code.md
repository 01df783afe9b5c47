# After a renumbering of `states`, the former code stayed fresh under another name

**Found by:** an independent, model-made test of the core, on simulated data. 0.5.0 has it too.

**Symptom.** A slow channel held `Running=1`. After a rollout of `Idle=1;Running=2`, it read `Idle`, fresh and good, and `state != 'Running'` raised an alarm, until its next sample.

**Cause.** `CanHoldValueOf` compared only the unit, the type and the time resolution. The twin, the device's lanes and computed inputs, and the Go client all use it.

**Fix.** A value outlasts an edit only if every former state keeps its name and number, so appending a state costs nothing. The twin does so with `rough-losses`. A corrected
spelling also makes the value `no_data` until the next sample: nothing tells it from a renumbering.

**Test.** `TestLiveCodeOutlastsOnlyAnEditThatKeepsItsStates`; the reproduction is `core-renumbered-states-keep-live-code`.
