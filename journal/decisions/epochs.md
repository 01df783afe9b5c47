# Epochs and the refill from spools

All figures are from simulated turbines.

## The problem

`restore` and `recover` rolled the replicated state back and told nobody. With gateways and devices left
running, an audit with 300 devices found four effects:

- The gateway's session survived in the old state. Its next blocks were new, so they were applied and
  acknowledged, but their chunks waited behind chunks that the gateway had released long ago. 120,061 rows that
  were written *after* the recovery were acknowledged and never stored.
- A chunk index is sent truncated and expanded from the flow's next index. From a rolled-back base it aliased:
  1,234 divergences, with only the 16-bit checksum in the way.
- Directive revisions went back, so devices ignored new directives for minutes.
- Rows saved between the backup and the disaster were gone, although the spool is sized for 72 hours.

No test had played either command against a running site.

## Where the epoch is checked

| Option | Verdict |
| --- | --- |
| In every link acknowledgement and LAN heartbeat | 8 bytes in the most frequent messages, and the gateway must be right for the device to be safe. Not built. |
| Full chunk indexes on the wire | Stops the aliasing only, for about two bytes per frame. The waiting chunks and the revisions remain. Not built. |
| Bind each incarnation to one epoch, end to end | Chosen. No byte in steady state. |

Each log entry carries the leader's epoch, a hash of the lineage. At a change the state machine drops the link
sessions and forgets every incarnation, and `Register` names the epoch that the device believes in. A frame
of an old incarnation is then rejected whichever gateway brings it, so an acknowledgement always means "saved
in this incarnation's epoch". With the session gone, no index is expanded from an old base.

Two details were not obvious:

- The gateway learned that its session was dropped from `cluster time > session ID`. A restore onto clocks that
  are behind breaks that. The demultiplexer also remembers which identities it has refused, which needs no clock.
- An upgrade is a change of epoch too, from "none". The entry says whether the lineage began with a rollback, so
  an upgrade keeps live values and segments.

A device without an epoch is accepted into any, which saves a round trip and a reconnection at its first start.
It has nothing confirmed then. The price is that a first incarnation could be accepted by two clusters that run
at once; each drops it as soon as it registers with the other's epoch.

## Which rows to send again

| Option | Verdict |
| --- | --- |
| Everything in the spool | Up to 72 hours at 5.5 times real time: 13 hours of backfill for a backup that is minutes old. |
| By timestamp, from the backup's newest as-of | Wrong: it misses a backlog, widened rows and backward timestamps. |
| The device maps log positions to rows | Needs the position in every acknowledgement, and a tree of epochs once a backup of an older epoch is restored. |
| The device sends a checkpoint and the twin stores it | Chosen. Every copy of the state says itself what it holds, whatever its ancestry. |

A checkpoint is one spool index. Rows between it and the backup arrive twice, which history's identities
absorb. It names its series, because a power loss can take rows that were saved live but not synced, and the
next run uses their indexes again. Under overload rows stay pending, so checkpoints stop by themselves.

The uplink's mean for 60 turbines (`simulate --workload normal --devices 60 --duration 120s --link-kbps 160`):

| Checkpoints | kbps |
| --- | --- |
| only at registration | 97.9 |
| every 10 s | 101.6 |
| every 30 s | 99.1 |

I had guessed 15 bytes per checkpoint. It is about 70, probably because on a small site each takes a block and
a packet of its own. A timer is also the wrong scale: 30 s is nothing for 72 hours, and is more than a 64 kB spool holds.
So a checkpoint is sent when the first pending row enters a new file, which is at most a sixteenth of the spool
(150 s for a turbine). Over 320 s that costs 0.16%: 95.88 kbps against 95.73 without.

## What cannot be refilled

A list of evicted files with their time ranges was the first design. It is not needed: a hole in the middle of
the spool belongs to the file before it, where a reader finds the rows missing as it finds damaged ones, and
the hole at the front runs from the checkpoint's time to the oldest header's. Both ranges can be too wide, which
is harmless, since history shows a lost gap only where it has no samples. An evicted row whose timestamp lies
outside its neighbours' is counted but not marked.

Keeping saved rows makes a spool grow to its limit, where it used to stay at a megabyte. On a small disk that
would starve other programs, so saved files also go while less than a tenth of the file system, or 2 GiB, is
free, and at once when a write finds the disk full. The demo's 600 devices share one disk and would write 14 GB
an hour, so they set `SpoolSavedMaxBytes`.

## As-of times that the new epoch has never seen

Clearing the live values keeps P4 only if the next sample is no older than the last one served. On separate machines,
a restore of a 20 s old backup onto twins whose clocks were 60 s behind moved as-of back by 13 s, in 26,035 values.
Cluster time restarted at the backup's time, and `Write` followed it. A source that repeats old rows after a device's
restart does the same with right clocks.

| Option | Verdict |
| --- | --- |
| Raise cluster time to the devices' timelines | One device could move the time of all sites, and it does nothing for the source's timestamps. |
| The newest *acknowledged* timestamp | Too low: clients see a value before the device hears of it. |
| A floor in `Register`, applied by the twin | The device can learn of the new era, and discard its samples, after it has registered. |
| A floor per channel in the spool | Exact, but in every progress record, and to be mapped across channel lists. |
| One floor per device, applied by the device (chosen) | The smaller of what was sent live before this epoch, and what was sent before the device last lost its latest samples. |

The second term keeps a running device's slow channels: their latest samples are older than the floor of the first term,
and are still the newest that anyone has seen. The spool stores the bound 2 s ahead, so that a steady stream needs no extra
write and a power loss does not lower it. The price is that a sample from the 2 s after a crash is not live in a later epoch.

## What the simulation found

About half of the seeds have one or two rollbacks of the whole site among their other faults. Of 200 seeds,
a planted bug fails 28 if sessions survive, 91 if nothing is refilled and 104 if live values survive; the runs
stop at the first failures, so these are lower limits.

One seed of the first 1,000 lost the whole site. It recovered twice, the second time from a disk that did not
know of the first recovery. Both lineages had the same counter, so their random parts decided, and a third replica
came back with the *first* one's number and no data. The healthy replicas discarded their logs for it. A lineage
supersedes another only if its holder has data, and a recovery ranks by the operator's wall clock where that
is above the counter.

Another 1,500 seeds found two faults in how a device supplies its latest samples again. If it had started a new
series meanwhile, the live copy had another identity than the backfilled one, and history held the reading twice.
And a narrowing that came with such an old sample was announced as effective before values that had been wide.

The real-process test found that a device's first epoch counted the rows of a truncated file as lost twice.

One seed of 3,400 more had four divergences after a recovery from an isolated leader. Its log ended in an entry that it had
appended after its successor was elected. The gateway had truncated that block's chunk indexes against the successor's
acknowledgements, so they aliased when the recovery committed it: frames were decoded against the wrong state, with only the
checksum in the way. A recovery therefore discards a former leader's unconfirmed entries. Two simpler rules were wrong.
Discarding a follower's would lose acknowledged entries, because it learns of a commit later. Cutting at the stored commit index
would discard entries whose history is in the store, because that index is written lazily; hence the unsynced applied index.

## Result

`bench --workload disaster --devices 150` restores a 35 s old backup and later recovers from a replica that is
15 s behind, with real processes. All 18,000,000 readings were in history at their nominal bounds, with no
divergence and no as-of regression. The worst `high` lag was 10.5 s, of which 3 s is the scenario's downtime.
I did not break the rest down; it includes the DTLS handshake and two reconnections of the devices, each after a
second's delay. That run had the 30 s checkpoints.

## Rejected keyframes and the registration

`high` precedes control messages on the link, and a new epoch rejects every frame until it has the device's `Register`. The first
remedy was at the device, which encoded nothing from a rejection until its last `Register` was saved. On separate machines, a site
still had no value for 43 s after a fade, a power loss and a restore. Sixteen simulated variants of that sequence did not reproduce it.
One way past the device's rule is visible in the code: with 16 unsaved control messages, it has not sent the `Register` that it should await.

The starvation is the link's, so the link now ends it, whatever the devices do: from a rejection until its queue is empty, control goes first.
One seed, 100 simulated turbines, a `recover` on 40 kbps:

| Rule | Rejected frames | `high` fresh |
| --- | --- | --- |
| None | 1,520 | 18% |
| At the device (removed) | 281 | 52% |
| At the link (chosen) | 270 | 52% |
| Both | 262 | 56% |
