# A revision waited behind models, and a large one never arrived on a slow link

**Found by:** a lead of an independent, model-made test of limits, and an independent, model-made test of operations. The reproduction is `operator-model-download-blocks-rollout`. The restart was found by reading.

**Symptom:** On 40 or 64 kbps, `rollout` timed out after 2 minutes while a model was downloaded. In virtual time, an object of 300 kB, such as the certificates of 600 devices, never arrived on 64 kbps.

**Cause:** Objects were downloaded in the order of their requests. A revision's download started again after a minute, also while its parts were arriving.

**Fix:** Its first attempt suspends a model's download, which then continues. It starts again only after a minute without a part of any object.

**Tests:** `TestUrgentObjectSuspendsAnother`, `TestSlowDownloadOfARevisionIsNotRestarted` and `TestAbsentObjectOfARevisionDoesNotStopAModel`.

**Cost:** A model waits for the revision, or for a minute if the replica lacks that.
