# A computed channel ignored a slow input that its source did not repeat

**Found by:** an independent, model-made test of the clients, on simulated data (`clients-restart-forgets-unretained-slow-input`).

**Symptom:** After a clean restart, a rule on a state with an interval of 10 minutes had `no_data` and missed its alarm, although both inputs were fresh.

**Cause:** Only a sample that the source repeated, such as a retained message, became an input again.

**Fix:** A start takes each input's last sample from the spool, and uses it until its `interval` has passed. It is held, because the device cannot know that its source
has lost no change in the downtime. A sample of the last scan is left out if that had another input too, since their next samples could be paired with the old ones.

**Test:** `TestSlowInputCountsAfterARestartUntilItsNextSampleIsDue`.

**Cost:** A start reads the spool back to the longest interval of an input, at most 32 MiB. A change that was lost in the downtime leaves held results with the old value, like the input itself.
