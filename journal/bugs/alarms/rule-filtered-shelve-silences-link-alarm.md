# Shelving one stream with a filter also shelved the link alarm

**Found by:** an independent, model-made test of alarm rules on real processes with simulated data.

**Symptom:** `alarm shelve s/a/x --state ...` shelved `link` for 8 hours, and the next outage did not notify.

**Reproduction:** `rule-filtered-shelve-silences-link-alarm`.

**Cause:** The command acted on all that `ListAlarms` returned. A listing has the built-in alarms of any stream that it selects.

**Fix:** It keeps `link` only for the pattern of the whole site, and `device` only for a pattern of that whole device, as the
unfiltered command does.

**Test:** `TestFilteredActionSparesBuiltInAlarmsThatItsPatternsDoNotCover`, `TestFilteredActionOnOneChannelSparesTheDeviceAlarm`.

**Cost:** A second listing, if patterns of devices and of channels are mixed.
