# A silent input hid a result that did not need it

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-silent-input-hides-decided-source`).

**Symptom:** A rule on a true `or` had `no_data` in 45 of 50 scans while the other side's input was silent. Hiding the
results that rest on an awaited input had introduced that.

**Cause:** Each earlier result of a channel with that input was hidden, also one that was evaluated without it.

**Fix:** A result names the inputs without which it was evaluated, and those do not hide it.

**Test:** `TestDecidedResultCountsForItsReaderWhileAnInputIsSilent`.

**Cost:** None.
