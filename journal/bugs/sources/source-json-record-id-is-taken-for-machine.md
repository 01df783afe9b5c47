# A record's counter in `turbineData.id` was refused as a second machine

**Found by:** a comparison with 27bcaae, which reads it.

**Symptom:** `{"turbineId": "T1", "turbineData": {"id": 1042, ...}}` ended the input at its second line.

**Cause:** The `id` of any object that is named after a machine counted as that machine's name.

**Fix:** In a data object it does not, if the record names its turbine in a field of its own. Without such a
field, the first records of a counter equal those of turbines 1, 2 and 3, whose values must not share a channel. That input
is still refused, and the message now names both remedies: `filter`, or the counter as a channel.

**Test:** `machines.txt` in `internal/schema/record/testdata`.

**Cost:** None.
