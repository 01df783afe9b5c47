# A sign-in took the wrong name, or gave a false reason

Independent, model-made tests of the identity provider found that a blocked `bob` signed in as `bob@example.com`, that a token of another
client was accepted, and that an unreadable groups claim was reported as a missing membership (also the case
`oidc-unread-groups-claim-is-not-reported`). Its reproduction is `peer-oidc-group-overage-refuses-member`.

**Cause.** The user info was decoded over the claims of the ID token. `azp` was not checked. A claim that was absent, distributed or an
object counted as an empty list. An error code made a response with the status 503 a refusal.

**Fix.** The user info only adds claims. `azp` must be the client if it is present, or if there are several audiences. Each unreadable form
of the claim has its own message, and a status from 500 on is `unavailable`.

**Test.** `TestFinishAcceptsOnlyTheIDTokenOfItsAttempt`.

**Cost.** A provider that sends several audiences without `azp` is refused.
