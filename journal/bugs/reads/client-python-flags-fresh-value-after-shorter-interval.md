# A Python subscription flagged a fresh value after its interval was shortened

**Found by:** an independent, model-made test, on simulated data (`client-python-flags-fresh-value-after-shorter-interval`).

**Symptom:** After a rollout from 10 to 5 minutes, a value of 14 s was stale until its next sample.

**Cause:** `expiredStreams` was the only way to tell an unpacked subscriber of a shorter limit.

**Fix:** `staleLimits` has the new limit and priority, also a longer one. The stream stays in `expiredStreams`, which a client that applies the limit ignores. A new
field had been rejected because released clients would miss it; sending both leaves them safe.

**Test:** `TestEachSubscriberAppliesAShorterStaleLimit`, for Go, Python and plain HTTP.

**Cost:** One field of the API. Through a twin of 0.5.0, JSON clients get the former behaviour.
