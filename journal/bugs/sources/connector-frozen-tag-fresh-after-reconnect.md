# A frozen OPC UA tag turned fresh with each session

An independent test of the connectors stopped a simulated controller that restamps every scan, and reloaded the device.
30 s after the last timestamp, the `high` value was fresh, and history gained 10 invented samples a second.

**Cause.** Only the assembler knew that a tag is restamped, and each subscription has a new one. A first value with an
old timestamp looks like a constant.

**Fix.** The source keeps each tag's period across sessions, and saves it in `source-channels.json` within a second. A
first value without a plausible timestamp is no longer a sample by itself. Refusing to hold any old first value would
leave true constants without a value. A tag that is already frozen when a device first sees it cannot be told from a
constant.

**Test.** `TestFrozenTagStaysStaleInLaterSessionsAndRuns`.

**Cost.** `source-channels.json` has the new optional field `restamp_ms`. If a server is reconfigured to stamp only
changes, its constants are stale until they change or that file is deleted.
