# A guard that arrived just before a lost downlink stopped `high`

**Found by:** an independent, model-made test of the core. The reproduction is `second-core-unconfirmed-guard-set-stops-one-way-frames`.

**Symptom:** A guard reached a device while the uplink was down, the downlink failed, and four more guards were added. No value arrived after the uplink's return.

**Cause:** One-way frames name their guards by a hash. Shore [keeps those of the lane's last frame](record-guard-changes-stop-one-way-frames.md), but no frame had these.

**Fix:** Until a frame with the present guards is saved, every second one-way frame spells them out. The others still name them, because a frame that exceeds a packet is dropped.

**Test:** `TestOneWayFramesSpellGuardsThatNoSavedFrameHas`.

**Cost:** Those frames are larger, and `high` then has one value a second instead of two. It still stops if the spelled guards also exceed a packet.
