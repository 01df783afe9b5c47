# With a long lag limit, lanes stayed widened and backfill waited for hours

**Found by:** a lead of an independent, model-made test of limits, reproduced with the gateway's model devices. It has no script.

**Symptom:** With a `low` limit of 24 h and a load of about 60%, a site was still widened 20 minutes after a fade of one minute, and had no backfill and no leases. A limit of 10 minutes gave 2 to 5 minutes.

**Cause:** Restoration's time constant, the pause of leases, the reservation of copies and the turns of shed lanes all followed the longest lag limit.

**Fix:** They follow it up to 30 s. The same sites are nominal after 17 to 25 s.

**Test:** `TestLagLimitOfADayDoesNotDelayRecovery`.

**Cost:** Such lanes are restored before their next frames correct the estimates. Their long buffer absorbs the error.
