# The work that CI refused

After 27bcaae, one large change added a second link, a radio's report, delivery of plans through shore, joined conditions,
reports, a new read path, and tuning of the allocator and the codec. CI refused it because `TestUpgradeFromRelease` failed
once. That test had five faults of its own; see [the changes to tests](test-changes.md). All effort then went to
correctness, so the change was set aside and not resubmitted.

Taken from it, each with its test:

- [Training with weights that are not numbers](bugs/link/training-yields-nan-weights.md).
- [A site that committed nothing after a rollback](bugs/cluster/rolled-back-replica-blocks-commits.md).
- The checker's rule for [a value that returns within one timestamp](bugs/alarms/known-repeated-reading-misses-alarm.md).

Not taken:

- Its repairs of gaps and alarm order. They passed ten failing seeds, but by one case per seed. Seeds 1240485 and 1240780
  then failed, and alarms could be missed beyond 4 restarts, 16 losses or 32 pending decisions. Rows need an identity that
  a rollback cannot reuse instead.
- Smaller fixes that it reported, and that are not yet reproduced on this code: old values without the stale flag after a
  device's disk was rolled back or wiped; a device that stays stale after a gateway's failover; a leader that repeats a
  large entry in each probe; a wrong result for `@` within a subquery that has its own; and the manual's Python subscriber,
  which ends when its twin restarts.

Its flood test also failed on 8 cores or under load, as that of 27bcaae does. The cause is still unknown.
