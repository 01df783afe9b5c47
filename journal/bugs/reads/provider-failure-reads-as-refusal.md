# A provider's failure to send its keys read as a refused sign-in

**Found by.** A model-made test of each of the provider's endpoints, after a review had found this for the token endpoint.

**Symptom.** A status of 503 or no answer from `jwks_uri` gave `unauthenticated`. So did 429, or `temporarily_unavailable` below 500, from the token endpoint.

**Cause.** Each error of the ID token's verification counted as the user's.

**Fix.** They are `unavailable`. A sign-in waits for the provider for at most 20 s.

**Test.** `TestFailureOfEachEndpointIsReportedAsTheProviders`.

**Cost.** None.
