# A user whom the provider had disabled stayed signed in

**Found by.** An independent, model-made review of the promises. It was a known issue.

**Symptom.** The session lasted its 14 hours.

**Cause.** The provider was asked only at the sign-in.

**Fix.** The signer [asks it every 2 minutes](../../decisions/accounts.md#users-whom-the-provider-has-disabled), also about the user's groups.

**Its own bug.** An independent, model-made test of the fix got sessions of an hour from oidc-provider with its defaults (`accounts-standard-provider-shortens-session`). A provider
may ignore `offline_access` without `prompt=consent`. Several projects report that Entra ID refuses two values of `prompt` (AADSTS90023), which was not tried. So a twin adds it only after a sign-in without a refresh
token, and remembers on disk that it has worked. Each twin's very first session stays short. See `TestSignInAsksForConsentOnceTheProviderHasWithheldARefreshToken` and
`TestConsentIsRequestedAfterARestartOnceItHasBroughtARefreshToken`.

A later test changed `groups_claim` to a claim that the open sessions' tokens lacked, which ended them (`fixes5-changed-groups-claim-ends-sessions`). A session now forgets
where its groups came from when that setting changes; see `TestSessionOutlastsAGroupsClaimThatItsTokenLacks`.

**Tests.** `TestSessionEndsOnceTheProviderHasDisabledItsUser`, `TestSessionEndsOnceItsUserHasLeftAListedGroup`, `TestSessionOutlastsAWrongSecretOfTheClient`. Real twins also ran against
oidc-provider, with and without rotating refresh tokens. No commercial provider was tried.

**Cost.** A twin stores refresh tokens. Without them, a session lasts about an hour. A session whose signer is down is not checked.
