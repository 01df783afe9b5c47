# After a link outage, repaired clocks took effect only after 5 minutes

**Found by:** a review of the journal (J62).

**Symptom:** The twins started with slow clocks, and the link was down for the first minute. Right timestamps counted as
future until 5 minutes after the clocks' repair.

**Cause:** Only a device's report in the first minute could confirm a repair.

**Fix:** The time that a running gateway has carried across the downtime confirms it too, whenever it arrives. A faulty
time server cannot move that time.

**Test:** `TestRunningGatewayConfirmsARepairAfterALinkOutage`.
