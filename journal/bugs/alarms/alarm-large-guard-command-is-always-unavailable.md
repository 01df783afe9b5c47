# A large guard command was always unavailable

**Found by.** An independent test of alarms.

**Symptom.** A command on 9,000 streams with long names asked to be repeated, for ever.

**Cause.** The proposer silently drops a command above 1 MiB.

**Fix.** The API refuses it at once, with its size. The limit is documented.

**Tests.** `TestCommandAboveTheSizeOfALogEntryIsRefused`.
