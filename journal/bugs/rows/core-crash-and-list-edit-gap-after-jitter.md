# A crash and a list edit in one outage left a gap at each jitter

**Found by.** An independent test of the core.

**Symptom.** Each distance of 200 ms in a 10 Hz channel was a `no_data` gap until the link returned.

**Cause.** The [earlier fix](core-crash-and-list-edit-gap-every-sample.md) covered only channels without an
interval.

**Fix.** In every channel, only the distance after the last sample before the crash counts.

**Tests.** `TestCrashMakesNoGapAtLaterJitter`.
