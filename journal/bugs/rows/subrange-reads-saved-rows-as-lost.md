# A short read gave `lost` between saved samples

**Found by.** An independent audit of recorded replies under faults, on real processes with simulated readings.

**Symptom.** After a spool overflow, a subrange had a `lost` gap after every sample, and the whole range had none.

**Cause.** A reported loss is void if it holds a sample. A short read looked for one in only 8 spans, which restarts and
backfill had made tiny. It then kept the loss even where it saw samples itself.

**Fix.** A sample that the read sees always voids the loss. The search ends at the first sample, or after 262,144 rows.

**Tests.** `TestSubrangeIgnoresALossReportThatHoldsSamplesAfterManySpans`.

**Cost and limits.** A channel without a sample in that many rows still reads as lost where it has none.
