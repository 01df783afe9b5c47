# A resting input made `high` results stale

**Found by:** an independent, model-made test, on simulated data.

**Symptom:** Results were up to 9 s late beside fresh inputs (`device-one-late-sample-keeps-result-stale`,
`device-once-late-input-delays-true-result`, `device-normal-source-makes-high-reader-stale`,
`device-periodic-input-at-rest-makes-result-stale`).

**Cause:** An input that had a period, or had ever been late, was awaited for its own lag limit, and a source ignored its readers' limits.

**Fix:** The wait follows from the result's own stale limit and its readers', and lateness expires.

**Test:** `TestRestingInputMakesNoHighResultStale`.

**Cost:** See [the decision](../../decisions/computed-channels.md#settled-or-held).
