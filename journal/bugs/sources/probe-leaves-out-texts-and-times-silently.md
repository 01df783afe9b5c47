# `probe` left out a text, and chose one of two timestamps, without a message

**Found by:** an independent, model-made test that followed the manual, on simulated data.

**Symptom:** An expression on `state` was refused, because no channel read it. `user_ts` was not named beside `ts`. `init` said that it ignored the column `topic`, and kept it.

**Cause:** Only the OPC UA browser logged what it left out, and `init` has no source yet.

**Fix:** For MQTT, `probe` names the texts and the further times, with the setting for each. The warning of `init` says that the column stays.

**Test:** `TestDiscoverMQTTNamesTextsAndFurtherTimes`.

**Cost:** None.
