# Each restart of the Sparkplug publisher left a hole at the host

**Found by.** A review of the caveats in the documents.

**Symptom.** The host never got the samples of the downtime, or the backfill that was waiting.

**Cause.** The publisher stored nothing.

**Fix.** A state file holds, for each stream, the time up to which the host has every sample. An older file only causes
repetition, so it is written in the background.

**Test.** `TestBackfillContinuesAfterARestart` fails without the fix. On real processes, a publisher that was killed for
10 s left the host lacking none of 350 samples.

**Cost.** A restart repeats everything after the oldest sample that the host may lack.
