# A Go watch kept a result for seconds without any message

An independent, model-made test of the connectors cut the network of a client with seven twins. `false` stood for 3.4 s, on a `high` stream.
Its reproduction is `consumer-go-watch-outlasts-stale-value`.

**Cause.** The client judged the age of results only when a message arrived, and reported silence once every twin had timed out in turn.

**Fix.** A timer per site reports `Unavailable` when the results are 1 s old, as in Python, while the search goes on.

**Test.** `TestWatchIsUnavailableWhileItStillSearchesForANode`.

**Cost.** A failover that takes longer than the rest of that second now shows as a short outage.
