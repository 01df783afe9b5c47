# The Go client did not age values during a suspension

**Found by.** A review of the caveats in the documents.

**Symptom.** After a laptop resumed, `IsStale` was false for a value that was hours old.

**Cause.** Go's monotonic clock stops during a suspension on Linux and macOS.

**Fix.** `clock.GetElapsed` adds the suspended time, which is the difference between two system clocks. It measures that
again whenever the wall clock moves against the monotonic one.

**Tests.** `TestElapsedTimeCountsSuspensionsButNoWallClockStep`, with a simulated measurement. No real machine was
suspended.

**Cost and limits.** A paused virtual machine whose clocks all stop cannot tell.
