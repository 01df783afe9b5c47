# A structure was decoded with its former definition

**Found by:** an independent, model-made test of the sources, on simulated data
(`peer-opcua-structure-change-swaps-members`).

**Symptom:** After a server exchanged two fields and set StructureChanged, `speed` had the pitch.

**Cause:** Nothing read that bit, and definitions were kept until the server restarted.

**Fix:** The bit starts a new cache of definitions for that item. Other items keep theirs until their own bit, because
their queues can hold values of the former layout. A value between two changes, whose definition can no longer be read,
is a fault.

**Test:** `TestStructureIsDecodedWithItsChangedDefinition`.

**Cost:** One Read of the definitions every 10 s.
