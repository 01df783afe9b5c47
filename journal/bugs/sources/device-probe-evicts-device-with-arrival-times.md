# `probe` disconnected a device with a bound client ID

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-probe-evicts-device-with-arrival-times`).

**Symptom:** Beside a device with `time_format: arrival`, a probe cost 38 of 50 readings.

**Cause:** A probe recognized the binding only by a persistent session, which that device lacks.

**Fix:** Such a device tests the binding at its start, and saves the result in `mqtt-origins.json`. `probe --config`
then refuses without connecting.

**Rejected:** Refusing every probe on such a broker would prevent its commissioning.

**Test:** `TestMQTTProbeLeavesTheOnlyConnectionOfABoundDevice`.

**Cost:** Up to four short connections per start. `probe URL` with that device's user cannot know of it, and still
disconnects it.
