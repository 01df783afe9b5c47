# A constant `Asset` hid a changing `Device`

**Found by:** an independent test of the file readers.

**Symptom:** With `Time,Asset,Device,wind`, the rows of two machines became one stream's good values, with exit status 0.

**Cause:** Only the first field of each of three classes was compared, with whichever field had had that class before.

**Fix:** Each field is compared with its own first value. They are, for each kind of machine, those of the nearest object
that has one. A new field is compared with the one that it replaces.

**Test:** `machines.txt` in `internal/schema/record/testdata`.

**Cost:** Such an input now needs `filter`.
