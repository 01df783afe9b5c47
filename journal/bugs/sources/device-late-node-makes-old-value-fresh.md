# A node that appeared late made an old reading fresh

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-late-node-makes-old-value-fresh`).

**Symptom:** A `cyclic` node appeared 4 s after the connection with a value of an hour ago, which became a good sample
at the present time.

**Cause:** A channel that had been `no_data` gave its first value the time of publication, whatever its timestamp. A
recreated node did the same, and an old value that ended a bad status became a held sample of a `cyclic` channel.

**Fix:** Each is an initial value: held while the server confirms it, and no sample if `cyclic`. `Assembler.Hold` now
waits for the channel's pending changes, which would overwrite it.

**Test:** `TestOldValueOfALateNodeIsNoMeasurement`.

**Cost:** None.
