# One Modbus timeout at a start limited a unit's requests to one register for an hour

**Found by:** an independent, model-made test of connectors, on a simulated unit. The search for a unit's size limit had introduced it; 0.5.0 does not have it.

**Symptom.** A unit had a status word and a block of 120 registers. After one lost response to the block's first request, or with one silent address in it, every request read one
register. A `high` channel had 8 samples of 300, and was stale for 55% of the time. No value was wrong.

**Cause.** The first poll marked requests that had never been sent as merged from answered parts. The timeout then made the largest answered size the limit, which was the status
word's. The same happened to a unit with a real limit after an outage had split its block into single points.

**Fix.** Only answered requests merge. A timeout halves the limit, down to the largest answered size. A unit with a real limit costs up to a few more timeouts an hour.

**Test.** `TestTimeoutOfABlockDoesNotLimitRequestsToAnotherRequestsSize`; the reproduction is `clients-one-modbus-timeout-limits-requests-for-an-hour`.
