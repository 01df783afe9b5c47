# A provider that stalled signed enabled users out

**Found by.** An independent, model-made test of d0a90c57, which caused it (`accounts-paused-provider-ends-sessions`).

**Symptom.** oidc-provider was paused for 40 s. At the next confirmation, all sessions ended.

**Cause.** The twin abandoned a refresh after 10 s. The provider still rotated the token, and its later `invalid_grant` counted as a verdict on the user.

**Fix.** Before it uses a token that can rotate, a twin checks that the provider answers at all, and stores that a rotation is pending. It waits 2 minutes for the response. An `invalid_grant` after
a lost response ends the confirmations, and not the session.

**Tests.** `TestSessionOutlastsTheLostResponseOfARotation`, `TestSessionOfAUserWhoIsDisabledDuringAnOutageEndsAfterIt`.

**Cost.** One more request and one more synced write for each confirmation of a rotating token. [A session that has lost its token](../../decisions/accounts.md#what-cannot-be-confirmed) outlasts a disabled user.
