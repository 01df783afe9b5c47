# Rows of a disk that shore never heard of were in a certain `no_data` gap

**Found by:** the black-box audit on real processes, with simulated data (seed 71), and a model-made review of the design.

**Symptom:** All twins started empty, and a device's disk was then replaced. Its earlier rows read as `no_data`, without `uncertain`.

**Cause:** No range covered the time before a device's first run, and the default reason is certain.

**Fix:** The gaps before both its first registration and its first known row are `uncertain`. No node can tell a new device from one with a new disk. The date of its credential was not used as a lower limit, because a credential can be issued again, and a device can write old timestamps.

**Tests:** `TestGapsStateTheirReason`. The audit no longer excuses such rows. The simulation's checker accepts that one gap.

**Cost:** Every device's history begins with an uncertain gap. A device whose spool began before 0.5.0 has none.
