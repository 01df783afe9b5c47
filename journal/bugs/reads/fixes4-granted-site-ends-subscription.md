# A rollout that granted a site to a token ended its subscriptions

**Found by:** an independent, model-made test of the Python client on six twins: `fixes4-granted-site-ends-subscription`. a4617861 has it too.

**Symptom.** Wildcard subscriptions ended with `not_found` 8 to 21 times in 12 grants.

**Cause.** Twins take a revision up to 100 ms apart. One forwarded the new site to a host that still had the former scope, and passed its refusal on as final.

**Fix.** The forwarder has accepted the site, so a host that does not has another revision. The stream reports that site as unavailable, and tries it again. Having the host answer
so was tried first, but any client can mark a request as forwarded, and its refusals must stay in the audit log.

**Test.** `TestHostThatLacksAGrantEndsNoForwardedStream`.
