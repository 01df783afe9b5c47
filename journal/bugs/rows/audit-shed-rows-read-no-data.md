# The rows of a shed or lagging lane read no_data

**Found by.** An independent audit of recorded replies under faults.

**Symptom.** 351 spooled rows of a shed lane read `no_data`, without a PromQL warning.

**Cause.** Only a later frame with rows made a range pending.

**Fix.** The time after a shed lane's last sample is pending. So is the gap after a fresh value whose lane trails later
rows of another lane.

**Tests.** `TestRowsOfAShedLaneArePending`, `TestRowsOfALaggingLaneArePending`.

**Cost and limits.** Ordinary lag gives `GetSteps` no incomplete stream. A device that stops while shed stays pending
until it returns.
