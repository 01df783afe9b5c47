# A time resolution moved rows into the future

An independent test of the connectors published every 10 s with a resolution of 5 s. No reading became live, because
each row was more than 2 s ahead.

**Cause.** A row could move forward by the whole resolution to keep a regular time.

**Fix.** It moves forward by 500 ms at most, which leaves most of the 2 s to the clocks.

**Test.** `TestResolutionKeepsRowsOutOfTheFuture`.

**Cost.** With a resolution above 500 ms, a drifting source needs an irregular row time more often. That was not
measured.
