# The upgrade stopped a device whose `id` counts messages

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-upgrade-refuses-message-counter`).

**Symptom:** Every message after the first was set aside as another machine's. Taking `id` for an identity had
introduced that.

**Cause:** The stricter roles applied to devices that were running without them.

**Fix:** A data directory of an earlier release gets the file `former-roles`, and keeps the former rules until its
mapping or filter is edited.

**Rejected:** Asking for the mapping before the upgrade: whoever misses the note has stale streams.

**Test:** `TestUpgradedDeviceKeepsFormerRolesUntilItsMappingChanges`,
`TestFormerRolesRefuseNoFieldThatOnlyMayHaveARole`.

**Cost:** Such a device can still mix machines, with a warning, until the operator takes that step.
