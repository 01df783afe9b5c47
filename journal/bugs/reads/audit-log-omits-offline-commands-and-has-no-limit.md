# The audit log omitted offline commands, and could grow without limit

**Found by.** Independent, model-made reviews of the promises and of the accounts.

**Symptom.** `restore` and `recover` left no event. An operator's commands could each add 32 KiB on every twin, at any rate.

**Cause.** Only the API wrote events, and only refusals had a limit.

**Fix.** Those commands write events that the twin imports. An actor's changes are [refused beyond a rate](../../decisions/accounts.md#the-audit-log).

**Tests.** `TestOfflineCommandIsInTheLogOnceTheTwinHasStarted`, `TestChangesBeyondAnActorsLimitAreRefused`.

**Cost.** A job that sustains over about six commands a second on one twin is refused after 64 MiB. An actor can still add 350 MB a day per twin.
