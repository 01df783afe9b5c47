# Accounts and the audit log

The problem: twenty operators pasted twenty tokens that never expired, and the token that acknowledged an alarm could also
suppress a site. Sessions must outlast the identity provider, a dead twin and a catalog without a quorum. None of the
options below was measured; they were decided by those three requirements.

## Sessions

| Option | Why not |
| --- | --- |
| The provider's ID token as the bearer | It lasts minutes, and its renewal needs the provider. |
| A table of sessions in the catalog | No sign-in without its quorum, and a twin without a replica would have to forward each check. |
| A shared signing key | It is a secret, and revisions carry none. |
| **A statement that the twin signs with its credential** | Chosen. Every twin already verifies those certificates. The token has about 900 bytes, and a rotation ends all sessions. |

A session holds groups and not roles, so a rollout applies to it at once. A user has a list of grants and not one role with
one list of sites: merging "read everywhere" with "operator here" would otherwise give "operator everywhere".

The redirect returns to the dashboard, which posts the code. A callback on the server needs a cookie for the state, and the API
allows any origin only because it takes none. Passing the session in a fragment would leave it in a shared browser's history.

## The audit log

The catalog was the obvious home. Its state is one JSON value in memory, a job can take leases several times a second, and a
refusal must be recordable while there is no quorum. The log is instead a set of append-only files that only grows, with one
writer each, so copying by offset converges. A new file at each start makes a rolled-back disk harmless. Sign-outs travel the
same way, and need no mechanism of their own. The price is 2 s in which an event is on one disk.

A change is recorded before it is proposed, and its result afterwards. One record afterwards would miss the change during which
the twin crashed.
