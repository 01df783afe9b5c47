# Signed revisions, the catalog and rollouts

## Problem

One changed bound took 1,200 logins for 600 turbines, and nothing noticed a turbine that was missed. Each node had a
complete copy of its configuration. Two operators with their own copies of
the deployment directory overwrote each other silently.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| What travels | New types for each part, or the nodes' present YAML without a list of local keys | The YAML. The same loader validates it, and a new setting travels without further code. The cost is that a new secret must be put on the list. |
| Unit of transfer | One bundle per site, or a manifest with content-addressed objects | Objects. A removed token changes no site's object, so only a manifest of about 300 bytes, plus the names, crosses a metered link. Objects are hashed after compression, so every replica serves the same bytes and a download can resume from another. |
| Who signs what | One manifest, or one per site | One per site too. A device would otherwise need the hashes of 300 sites to verify its own. |
| Order | A compare-and-swap on a number in the request, or ancestors in the signed manifest | Ancestors. A number in the request protects only the API, and a copied directory would still overwrite a colleague. |
| The catalog's placement | Its own field, or the replicas of the first site | The first site's. It inherits zones and draining, an old topology has one at once, and `restore` and `recover` of that site cover it without a new procedure. |
| Twins without the catalog | A replica on every twin, or a request to a peer | A request, started by the topology's generation, which every envelope already carries. It also spreads a directory's revision while the catalog has no quorum. |
| Undo | Sign the previous content again, or render the previous plan again | Render. Old content would drop a new site's replicas, shorten a retention without asking, and lock out a replaced token. Rendering reuses every check of `apply`. |
| A revision that cuts a node off | Apply and revert on silence, or probe first | Probe first, since an attempt then costs no blind time and can be repeated every 10 s. A handshake cannot show an exhausted budget, so a change of links is also reverted, and retried only after 10 minutes. |
| The operator's login | An admin token, or a short-lived token signed by the authority | Both. With tokens alone, the rollout that replaces the admin token could not authenticate. |
| Reports | A field of the device's health, or a report of its own | Its own. Health is limited to 100 bytes a second, so 600 devices would take over a minute. Names are front-coded and grouped by state, at about 3 bytes each. |

A source's URL does not travel, but its addresses do. A device therefore refuses a revision whose digest of the local
source settings differs from its file's: it would read one server's addresses from another.

A program with its own `Config` first reported only that it takes no revisions. That made `status` and every `rollout`
fail for good on a documented use. It now compares its channels with the plan's.

## Blind time of a changed bound

`Device.Reconfigure` stopped a changed lane for three round trips: until its last frames were saved, until shore had asked
for the list, and until it had accepted it. `BenchmarkRollout` halves and restores every bound of 600 simulated turbines,
at 4 Mbps, 300 ms and 1% loss.

| Change | Blind time | Highest `high` lag |
| --- | --- | --- |
| None | 970 ms | 2,897 ms |
| The registration names the frames that precede it, and shore orders them. One device uploads the list unasked, and the others follow it. | 679 ms | 2,635 ms |
| Also one copy of control blocks and directives | 0 and 194 ms, in two seeds | 1,683 and 2,168 ms |
| Also one copy of the `normal` and `low` blocks that a registration follows | 0 ms, in three seeds | 1,191 to 1,208 ms |

The first change alone gave 0 ms for 20 turbines, against 388 ms, which suggested that it was enough. With 600, some
directive is always lost, and its repair holds up the whole feed for up to two round trips. The rest
was the first change's own doing: `high` now also waits for the last `low` frame, whose repair is not urgent.

- Copies of all control blocks, at all times, failed four of the gateway's fade tests. They are now sent only while a
  rollout is under way.
- Starting the new segment on the registration's acknowledgement, without its directive, was rejected: a keyframe could be
  decoded against the former list, with only a 16-bit checksum to stop it, and it would lack the new list's guards.
- Keeping the former segment live until the acceptance would remove the wait altogether, and is what a round trip above
  1 s needs. It makes a row's list differ between its live frame and its spool, so it was not tried. In virtual time and without
  loss, a rollout is blind for 0 ms at a round trip of 1.0 s, 97 ms at 1.2 s and 679 ms at 1.6 s.
  `TestRolloutOfAHighBoundBlindsNobodyOnALongRoundTrip` is the expected failure.
- Starting the new segment right behind the registration, with control served first, was built and undone. At 1.6 s, 20 turbines were blind for 679 ms as
  before, and with 1% loss for 776 instead of 2,134. But 5 and 62 keyframes were decoded against the former list and rejected, and 7 at 0.6 s. A registration waits for the
  list and for every lane's last frames, so the order of sending does not suffice. Shore would have to hold such keyframes back, in the replicated state.
- A second revision within that wait interrupted the lane. A gateway now leaves a device 3 s after each new list.

## Rotation

| Question | Choice and reason |
| --- | --- |
| Who vouches for a request | The node signs it with its present key. If the gateway vouched, a stolen gateway credential would yield device credentials that outlive its revocation. The state keeps each public key, so a request has 170 bytes and not 600. |
| Delivery of certificates | One object per site, which the gateway splits. Objects are fetched one per round trip, so 600 would take minutes. |
| Where a node keeps it | A file beside the installed credential, tied to its serial number. Overwriting the credential would let the next `install` bring back a revoked one. |
| A new authority | Every node must trust it before any certificate is issued. Cross-signing would spare offline nodes that wait, but lengthens every DTLS handshake. Clients need the new `ca.pem` in between, so it takes two commands. |
| Sessions | A gateway replaces each session before it reports its new certificate. Otherwise the revocation ends all three at once, and a handshake takes 1.5 s. |

A rotation of 80 turbines first took 45 s, and one of 600 was stopped after 90 s. The allowance of leases, which paced the
requests, was suspected first, but removing it changed nothing. The standby gateway sends nothing, so its estimate of the
capacity is minimal, and it downloaded one part a second. It now assumes a quarter of the configured rate for a revision:
23.8 s for 600. The other [figures](../../docs/performance.md#rollouts-and-restarts) were measured with that build.

Later runs took 25.1 s at a load of 86, and 29.6, 30.7 and 30.9 s at 200 to 400, with no blind time. In the first, the three
revisions took 5, 11 and 5 s, and the command 4 s to write directories. The standby gateway's report of its new certificate
came 3 s after all devices'. Its handshakes at a minimal estimate of the capacity are my guess; that was not traced.

## All faults in one rollout

`TestOneRolloutUnderLoadSurvivesAllFaults`, with `-rollout-turbines 600`, runs 600 device processes behind the emulated link. Once
the first turbine has the change, it kills the leader and cuts the link. It restores all twins from a backup of before the
rollout, and only then does the link return, about 4 s after the kill. A subscriber checks every value against the reading and the
announced bound. At the end, history must have every reading once.

| Load on 32 cores | Bounds, a rule and a removed operator: done, blind | All credentials: done, blind | Readings in history |
| --- | --- | --- | --- |
| 230 | 10.6 s, 8.7 s | 52.0 s, 18.7 s | All 39.0 million |
| 140 | 9.6 s, 7.7 s | 44.9 s, 9.0 s | All 34.6 million |
| 440 (81972ee1) | 12.5 s, 10.7 s | 60.8 s, 10.7 s | All 43.0 million |

No value was wrong, the command succeeded without a repetition, the rule was in force and the token was refused. The blind
times include the cut and the restore, for which no alternative exists. The 18.7 s did not recur. The second run also had three
moments with a lag above 2 s, each near the delivery of a revision. Four rotations without faults had none.

Twins that are restored on new machines, from directories and a backup that all precede the revision, do not have it, and
take none from a gateway. With 20 turbines the site served, the command failed at its timeout, and `rollout status` named every node
that was ahead. Repeating the command ended that in 0.4 s, and its error now says so.

## A lease without an end

Seed 56 of `TestRolloutsUnderRandomFaults` set a channel's nominal bound to that of its lease. No bound changed, so nothing
announced that the lease had ended, and a later widening contradicted the last `lease_start`. The `reconfigure`
announcement now lists such a channel, with equal bounds.

## Upgrades

The playbook restarts a node if `/proc/PID/exe` differs from the staged binary. A recorded version would be wrong after an
interrupted run, or with several nodes on one machine. Its test has real nodes, local connections and a script in place of
`systemctl`; it has not run against systemd or over SSH.

[Capabilities](capabilities.md) came later. Ignoring unknown trailing bytes in today's messages was
considered as a substitute and rejected: an older replica that ignores a field computes another state, and the length
checks also detect damage.

## A registration that was never answered

In seed 319 at commit d211fbfe, a device was blind for 33 s after a rollout, until the next election. Its last frame of the former list and
another device's upload of the new list shared a log entry. The upload answered the waiting registration while that frame
was still queued, so it seemed to lack a predecessor, and no further frame came to check again. The upload now applies the
queue first. None of the runs with 600 processes met this; 350 seeds with three turbines did once.
