# A second failure under a standing link alarm was never reported

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** The last working device recovered, and failed for good 10 s later. Nothing notified.

**Reproduction:** `rule-standing-link-alarm-hides-second-failure`.

**Cause:** The wait of 30 s was measured up to the last row of the device, so it never ended.

**Fix:** A device whose own alarm has cleared during the link alarm is independent of that 30 s later, by cluster time.

**Rejected:** Ending the wait by cluster time for every device would raise one alarm for each that a flapping link lets through.

**Test:** `TestSecondFailureOfADeviceIsReportedUnderAStandingLinkAlarm`.

**Cost:** It needs the capability `alarm-episodes`.
