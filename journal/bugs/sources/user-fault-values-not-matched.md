# Two spellings of `fault_values` matched nothing

**Found by.** An independent test with users' files.

**Symptom.** With `32767,65535`, a reading of 65535 was good. So was 100000000, which a float32 register makes of the
fault value 99999999.

**Cause.** The first was parsed as the number 32767.65535. Only fault values with a fraction were rounded to float32.

**Fix.** Each fault value is stored with its float32 value and that value's shortest text. Digits joined by commas are
refused, except for one or two decimals in a list that can have decimal commas (`-999,9`). Taking both readings was
rejected: `-999,9` would make 9 a fault.

**Test.** `TestAmbiguousFaultValueListIsRefused` and `TestFaultValuesMatchTheirFloat32Forms`. Both failed before the
fix. The reproduction and its control give the right result.

**Cost.** A list with `65,535` must be edited. An integer source that reads exactly the float32 neighbour of a fault
value above 2^24 gets one `sensor_fault`.
