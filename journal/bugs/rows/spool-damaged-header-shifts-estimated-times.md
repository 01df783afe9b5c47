# A damaged header moved estimated times back

**Found by:** the simulation of rule edits under random faults, seeds 12 and 297.

**Symptom:** Rows of starts that never learned cluster time were dated 39 to 105 s early, although every clock was
right.

**Cause:** A start's duration was the uptime between two file headers. Without one of them it became the spool's whole
uptime, so the times of earlier starts seemed to be in the future.

**Fix:** In a spool with a damaged header, a start lasts at most from its first row to its last.

**Test:** Those seeds, in `TestRuleEditsUnderRandomFaultsThatOnceFailed`.

**Cost:** None.
