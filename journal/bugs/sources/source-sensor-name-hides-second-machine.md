# A constant sensor name hid a second machine

**Found by:** an independent test of the input's fixes. It was a regression of the unreleased fix for nested machine names.

**Symptom:** With `station` T1 and T2 and the `device` "anemometer", both machines' readings were saved in one stream.

**Cause:** The decoder chose one field as the machine's name, and the fix had changed that choice.

**Fix:** It compares three: the nearest, the nearest turbine's, and the nearest that names no station or logger.

**Test:** `machines.txt` of the record tests.
