# `probe` took a device's shared messages

**Found by:** an independent, model-made test of the sources, on simulated data (`device-probe-takes-shared-messages`).

**Symptom:** During a probe, every second reading was missing, without a gap.

**Cause:** The probe joined the group of the device's `$share/` filter.

**Fix:** It subscribes without that prefix.

**Test:** `TestMQTTSharedSubscriptionHasNoOtherMember`.

**Cost:** None.
