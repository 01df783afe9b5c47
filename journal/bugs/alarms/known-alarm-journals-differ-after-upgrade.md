# Twins disagreed on alarms after an upgrade

An independent test of the known caveats upgraded a site of which one twin had been down. The journals had 338, 338 and
348 events, and all twins were ready.

**Cause.** Each replica applied the earlier release's entries since its own snapshot with the new release's logic.

**Fix.** Entries name the logic that made them. Where that changes, each replica takes a fingerprint, the log chooses
the first leader's, and a replica with another one copies the leader before it serves or acknowledges. [The
rules](../../../docs/format/replication.md#upgrades) have the steps. A release that changes `Apply` only raises
`envelopeVersion`.

**Options and limits.** These were rejected without being built. Keeping each release's logic doubles the state machine.
A snapshot at shutdown does not help a twin that was down, and released builds take none. Letting both followers copy at
once leaves one copy of the data and no quorum. Forbidding a diverged replica to campaign can deadlock, because its log
can be the longest. Comparing states alone would save more copies, but does not show that the same commands wrote the
same history. Equal states after entries without commands are trusted. The chosen replica still applies up to 25 s again
with the new logic, so its last events can differ from what a client read before the upgrade.

**Test.** `TestReplicasAgreeAfterEachUpgrade`, with three more in `clusterdriver/upgrade_test.go`.

**Cost.** Envelopes have version 4, entries 3 and snapshot files 2; stored ones of earlier versions are read. Unless the
site was idle before the stop, up to two twins copy it, one after the other. Each copy counts as the site's one lost
disk, and at first only the leader serves.
