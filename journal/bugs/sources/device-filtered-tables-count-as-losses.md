# Tables that `filter` excluded counted as losses

**Found by:** an independent, model-made test of the sources, on simulated data
(`device-filtered-tables-count-as-losses`).

**Symptom:** Each MQTT table of another turbine became a source loss and a dead letter.

**Cause:** A payload without a selected row counted as one without a channel.

**Fix:** A message is valid if the filter has excluded a row that has a channel.

**Test:** The last case of `machines.txt`.

**Cost:** None.
