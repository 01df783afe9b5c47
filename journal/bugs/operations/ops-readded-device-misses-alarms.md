# A re-added device's excursions raised nothing

**Found by:** an independent test of the operator's tools.

**Symptom:** A device was removed, added again and started before the twins reloaded. History had its excursion, and the
journal no raise.

**Cause:** Its new credential worked at once, while the site still listed it as removed, and a removed device has no
alarms.

**Fix:** The site refuses the registration of a removed device, with the reason. The device spools, and its backfill is
evaluated once the new plan is in force. That also covers a restored backup in which it was removed.

**Other options:** Evaluating a removed device would leave alarms behind for one that never returns.

**Test:** `TestReaddedDeviceKeepsItsReadingsUntilRulesCoverIt`.

**Cost:** the device's readings reach history only after the reload.
