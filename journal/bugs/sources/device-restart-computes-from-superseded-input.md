# A superseded retained message became an input

**Found by:** an independent, model-made test of this area's fixes, on simulated data
(`device-restart-computes-from-superseded-input`).

**Symptom:** After a restart, `limit - power` used the retained 3000 instead of the later 1000. Taking repeats as inputs
had introduced that.

**Cause:** A repeat counted without a comparison with the channel's later samples.

**Fix:** It counts only if it has the channel's newest timestamp in the spool.

**Test:** `TestSupersededRepeatIsNoInput`.

**Cost:** The result is `no_data` until that input's next sample.
