# A site that returned to a subscription skipped samples without `Missed`

**Found by:** an independent, model-made test, on simulated data (`clients-sparkplug-skips-returned-site`).

**Symptom:** After a site had been outside the publisher's token for 9 s, the Sparkplug host lacked 493 of 696 samples for good.

**Cause:** A removal discards the cursor, so the return was a plain snapshot. Python did the same.

**Fix:** Both clients mark that snapshot as missed, for samples, conditions and alarms.

**Test:** `TestEachSubscriberLearnsThatARemovedSiteHasMissedSamples`.

**Cost:** None.
