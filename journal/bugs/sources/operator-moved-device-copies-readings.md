# A moved device sent another's readings as its own

**Found by:** an independent, model-made test of the operator's tools, on simulated data
(`operator-moved-device-copies-readings`).

**Symptom:** A device with a new site and name kept its data directory, and 100 saved readings entered the new stream's
history.

**Cause:** Nothing tied a spool to a name, and another site looks like a restored one, which gets all rows again.

**Fix:** `owner.json` records the site and the name, and `Open` refuses another's directory. It deletes nothing.

**Test:** `TestDataDirectoryOfAnotherDeviceIsRefused`.

**Cost:** A directory that this release has never opened names no owner, and is still accepted.
