# A watch reported nothing for readings that a replaced spool had lost

**Found by.** An independent test of the core.

**Symptom.** A slow channel's excursion was lost with the device's disk, and the watch stayed `false` throughout.

**Cause.** Only a later start of a spool states that readings were skipped. A first start does not know of a
predecessor.

**Fix.** When another installation takes over, the twin marks the next live sample of each stream with a value as
following an interruption.

**Tests.** `TestFirstSampleOfAReplacedSpoolFollowsAnInterruption`.
