# An excursion on a returned disk copy raised no alarm during a later one

**Found by.** The simulation: alarm seed 200050, once the checker required the rows that survive a rollback.

**Symptom.** A device ran on an older copy of its disk, where an alarm became active. Then the newer copy returned, and
its further rows ended in an excursion. History had that excursion, but the journal had no raise for it.

**Cause.** Such rows are evaluated just before a decision that restates the alarm's present state and counts as raised.
Consecutive active decisions are one excursion, so the later raise stood for both.

**Fix.** An inactive decision separates the rows from the restated state. Their raise is marked as a possible repeat,
because the two excursions can have been one.

**Tests.** `TestExcursionAtTheEndOfANewerDiskCopyIsRaisedDuringALaterOne`, and the seed.
