# An aggregate refused `°C` with `degC`

**Found by.** An independent test of the core.

**Symptom.** `GetAggregate` failed with two units, which conditions and rules take as one.

**Cause.** It compared the units' text.

**Fix.** It calls `schema.IsSameUnit`.

**Test.** `TestAggregateAcceptsTwoSpellingsOfOneUnit`. It failed before the fix. The reproduction on real processes and
its control give the right result.

**Cost.** None.
