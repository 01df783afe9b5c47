# A site that returned brought back its deleted devices

**Found by:** an independent test of the operator's tools.

**Symptom:** Wildcards matched the device again, stale for good.

**Cause:** Removed devices were remembered only for planned sites.

**Fix:** Every device that an earlier plan had is remembered. A twin proposes the list only for a site of its own
configuration.

**Test:** `TestSiteThatReturnsKeepsItsRemovedDevices`.
