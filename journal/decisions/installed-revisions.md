# A twin has an installed revision confirmed

## Problem

A revision from a twin's directory was checked only against that twin's cache. It then spread in four ways: the topology's
generation, the sites' configurations, the gateways' downloads and the catalog. An outdated copy of the deployment directory
thereby deleted history and revived tokens.

## Options

| Option | Finding |
| --- | --- |
| Peers refuse a revision that does not descend from theirs | It closes one way of four. A twin with an abandoned revision would also refuse the committed one for good. Not built. |
| Ask the peers once, before the start | They can be down, and twins that are all new must start. Not built. |
| Run the cached revision until the installed one is confirmed | A new machine has none, and a twin with a full disk needs the installed `retention` to start. Not built. |
| Only the catalog confirms | A directory is how a revision arrives while the catalog has no quorum. Not built. |
| Start without a revision, on the installed settings, and ask until there is an answer (chosen) | A twin without a revision already passes nothing on. It needed a low generation and no expiry, and no change of `Apply`. |

[The reference](../../docs/format/revisions.md#installed-revisions) has the rules. They need no capability: a twin of 0.5.0 counts
with the revision that it runs.

## Wrong guesses

The only voter after `recover` was expected to lead the catalog. It does not before a second twin answers, and that one, on a new
machine, was waiting for the confirmation. Its applied log now counts as current.

The audit log's directory was expected to exist after every start of 0.5.0. It exists only after a first event, so such a twin can
ask its peers once more than it needs to.

## Limits

If the catalog has no quorum and only an outdated directory is left, `rollout --overwrite` needs `recover` first. A majority of
twins that have all missed a rollout confirms a directory that has missed it too, while none of the others answers; with three
twins that cannot happen. The seeded simulation does not run the confirmation.
