# Chatter, restores and reads of the alarm journal

All data is simulated. Times are from a machine with a load average of about 40 on 32 cores, with old and new
alternating three times.

## Chatter

In `BenchmarkAlarmChatter`, 500 streams at 10 Hz cross their thresholds with half of their readings. Sizes are after a
compaction, and include the index.

| Design | Events a second | MB a day |
| --- | --- | --- |
| An event per transition | 2,498 | 5,195 |
| A summary a minute that keeps only its last transition, standing in for a count | 8.3 | 12 |
| **A summary a minute with the time of each transition** | 8.3 | 222 |

The second design was a one-line experiment, and was not committed. It is far smaller, but the journal outlives history
by a year, and would no longer show when an alarm was active. The checker could also no longer demand exactly one raise
per excursion. With the times, it checks summarized transitions like any others. A transition takes about one byte
after compression, so the volume still grows with the rate of chatter.

The criterion of three raises a minute is that of the article "Fixing Chattering and Fleeting Alarms" (PAS, *Taming the
Wild Alarm System*, part 3); the text of ISA-18.2 was not consulted. Applied as it stands, it would swallow the third
trip of a bad minute. A leaky bucket with that rate and a depth of 10 reports a burst singly, and still catches any
lasting rate above it. The bucket drains in the readings' time, separately for late raises, because backfill brings an
hour's excursions within a second.

While it chatters, the alarm is shown as active. Showing the true state would leave a watcher with "returned" for up to
a minute, and no acknowledgement would last. The danger is an acknowledged nuisance that turns into a real fault, so an
alarm that settles as active demands a new acknowledgement. Flapping quality has a bucket of its own. With a shared
one, it would absorb the stream's first real raise.

## Upgrades

Replicas restart from snapshots at different indexes. If the new rules applied to the old entries after each, one replica
would summarize what another has numbered, and their sequences would differ for good. So a command keeps the effect of
its version, and chatter is limited only from the first command of version 2, which each upgraded twin proposes. On real
processes, the 41 events of a journal from the previous release were unchanged after the upgrade.

## Restores

A restored site cannot know how many events were lost. Adding a constant would repeat itself when one backup is restored
twice, and a random number would break `after_sequence`, which needs order. The sequence therefore continues from 1,000
times cluster time in milliseconds, which stays below 2^53. Two restores of one backup can still collide if the clocks
are set back between them. All silencing ends, since a suppression that an operator had lifted is worse than one that
must be repeated.

## One stream's journal

| Option | Verdict |
| --- | --- |
| An index row per event, written by `Apply` | Dropped on paper. It doubles the writes of a flood, and old journals would need a second mechanism. |
| A background index up to a stored sequence | Dropped on paper. A snapshot can replace the store between a read and a write, which leaves a hole below that sequence. |
| **A background index per block of 8,192 sequences** | Built. A block without an index is scanned, so old journals and every race give the right answer. Expiry is one range deletion. |

One stream of 48,000 in 2 million events took 1.5 to 1.8 s, and takes 18 to 21 ms (`BenchmarkAlarmReads`). The time still
grows with the number of blocks.

## Reads without the lock

`ListAlarms` copied every alarm under `Apply`'s lock: for 7 to 9 ms with 48,000 alarms, and 157 to 713 ms with 480,000.
Locking per device would shorten that, but a watch needs one consistent state with its sequence. `Apply` now publishes an
immutable view, and rebuilds only the devices that have changed. No read of alarms, rules or the journal takes the lock.

The price is in `Apply`: about 3 ms by the profile when 48,000 alarms are created at once. A stream's staleness changes
without an event, so the view takes it from the check that runs every 250 ms.
