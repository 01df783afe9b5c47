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

An actor's changes have a rate limit, beyond which they are refused. Leaving them out, like refusals, would let a flood hide a change, and a limit on the log's size would let
it erase one. `restore` cannot write to the twin's log, whose directory shows that the twin has run on its data, so it has a log of its own that the twin imports.

## Users whom the provider has disabled

| Option | Why not |
| --- | --- |
| Short sessions, which the browser renews | They end while the provider is down, and need a hidden frame with third-party cookies. |
| Back-channel logout | The provider must reach the twins, and few send it when a user is disabled. |
| The refresh token inside the session | The twins share no secret with which to hide it, and a rotating one needs a single user. |
| **The signer uses the refresh token every 2 minutes** | Chosen. Its verdict is a sign-out, which the log already spreads. |

OpenID Connect Core 1.0, 11, wants `prompt=consent` with `offline_access`, unless the provider has another ground. It is sent only to a provider that has withheld a refresh token, because operators then consent at each shift.
A provider that then issues no refresh token cannot be asked for longer than its access token lasts, and so the session lasts no longer, but at least an hour.

### What cannot be confirmed

An outage of the provider or of a twin must sign nobody out. That leaves three known issues.

| Case | Options, none of them measured |
| --- | --- |
| The response to a rotation is lost | `invalid_grant` then means a used token or a disabled user, and only the provider's prose tells which. The former access token decides nothing, since a provider may revoke it at a rotation or a reuse. The session goes on, with a warning. |
| The signer is down | Its peers would need the token, and must agree on who uses it: after a partition, a second use of a rotating token can revoke the grant. That needs a quorum and a new protocol for secrets, and was not built. |
| The first sign-in at a provider that needs consent | Discovery does not tell. `login consent` for all providers breaks Entra ID. `prompt=consent` with `max_age=0` is one value, but has the users of every provider consent each time. Repeating the authorization asks for a second login, and 0.5.0's clients would not do it. A twin therefore learns it once, on disk. |

Smaller changes were weighed against 0.5.0's promise that a sign-in lasts 14 hours. Each breaks that for enabled users, so none was made.

| Change | Why not |
| --- | --- |
| End a session at `invalid_grant` after a lost response | It was [the first version](../bugs/reads/paused-provider-ends-sessions.md). An overloaded provider then signs out the whole control room. |
| End a session that nobody has confirmed for an hour | A twin's outage signs out its operators in mid-shift, and a disabled user still has that hour. |
| Copy only tokens that do not rotate to the peers | Several twins can use those safely. But a provider that returns a new token at each refresh is not covered, even if the former one stays valid, and it needs the protocol for secrets too. |
| Refuse a session whose sign-in no audit log has | It covers empty disks. A snapshot from between the sign-in and the sign-out equals a twin that was down. |

## Sessions that stay ended

The first design recorded the time through which a user's, a group's or a provider's sessions had ended. Five bugs followed, because a twin does not know when a revision from its directory
came into force, nor what the one before it was. The log now has each revision's policy, and a session has its revision's number. That needs no clock and no predecessor.
