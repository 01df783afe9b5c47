# One token's commands blocked all others

**Found by.** An independent test of shore.

**Symptom.** After 100,000 commands of one token, another's acknowledgement timed out on idle twins.

**Cause.** The twin drops commands while it holds 100,000 results, whoever sent them. The queue of proposals was shared
in the same way.

**Fix.** A node refuses a new command with `resource_exhausted` once its token holds two thirds of the results that the
others leave. A token has at most 2 MiB of commands in flight. The state machine is unchanged.

**Tests.** `TestOneTokensCommandsLeaveResultsForAnother`.

**Cost and limits.** One token can send 66,667 commands in 10 minutes instead of 100,000.
