# An integer above 2^53 was served outside its bound

**Found by.** An independent test of the device.

**Symptom.** On a channel with the bound 10, 93 of 101 values near 2^60 were up to 127 from their readings.

**Cause.** The check for rounding was skipped for any bound above 0. The codec uses the whole bound, so the rounding
added to it.

**Fix.** `Number.ConvertTo` no longer knows the bound. It refuses each integer that a float64 does not hold. Narrowing
the codec's bound by the rounding was rejected, since it cannot help a bound below 1,024 and would change the frames.

**Test.** `TestBoundedChannelRefusesAnIntegerThatFloat64Rounds`. It failed before the fix. The reproduction on real
processes and its control give the right result.

**Cost.** Such a reading is a `sensor_fault` with a warning, and `ErrInvalidRow` in the Go package. The channel must
become an exact `int` or `uint`.
