# Keepalives made `normal` and `low` stale without a further step

**Found by:** a lead of an independent, model-made test of limits, reproduced with the gateway's model devices. It has no script.

**Symptom:** 600 idle devices and 30 live ones shared 32 kbps. `normal` and `low` lagged by 115 s and more, against 9 s without the idle ones.

**Cause:** Keepalives precede those lanes, and the allocator planned with the whole link.

**Fix:** The gateway measures their rate, and subtracts it, up to half of the link. The lag is 6.6 s.

**Test:** `TestKeepalivesLeaveNoLaneStaleWithoutAStep`.

**Cost:** Lanes degrade earlier on a slow link with many idle devices.
