# A removed device's backlog stayed `pending` for good

**Found by:** an independent, model-made test of operations. The reproduction is `operator-removed-device-stays-pending`.

**Symptom:** A rollout renamed a device with 33 minutes of backlog. Its gaps stayed `pending`, although its credential was revoked.

**Cause:** The reason of a gap came from the ledger alone, which does not know the plan.

**Fix:** A read reports the pending rows of a removed device as `lost` and `uncertain`. They are pending again if it is planned again.

**Test:** `TestBacklogOfARemovedDeviceIsLostUntilItReturns`.

**Cost:** None.
