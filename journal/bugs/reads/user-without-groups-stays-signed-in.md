# A user who had left the last group stayed signed in

**Found by.** An independent, model-made test of d0a90c57 (`accounts-user-without-groups-stays-signed-in`).

**Symptom.** The provider omitted the empty claim, and the session went on.

**Cause.** An absent claim proved nothing, because a refreshed ID token need not have the claims of the first.

**Fix.** A session stores where its confirmations get the groups, and a claim that is absent there means no group. If the sign-in has read them from the ID token, a refresh follows at once to learn that.

**Test.** `TestAbsentClaimEndsASessionOnlyIfConfirmationsHaveTheGroups`.

**Cost.** Such a sign-in makes two more requests to the provider.
