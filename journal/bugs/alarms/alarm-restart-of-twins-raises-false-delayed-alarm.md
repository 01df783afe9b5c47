# A delay ran across skipped readings and raised a false alarm

**Found by:** an independent test of the core. 27bcaae did not have it: it came with the naming of omitted channels in frames.

**Symptom:** After a restart of all twins, a simulated excursion of 2 s raised a rule with an on delay of 6 s, if the last
sample of another channel in the lane had a refused timestamp.

**Cause:** Such a lane resumes in several frames. Only the first admitted that any channel could lack readings, but the
skipped rows lay before the second.

**Fix:** That statement lasts until the last resumed sample has been sent.

**Test:** `TestEveryResumedFrameAfterARefusalAdmitsOmissionsOfAllChannels`.
