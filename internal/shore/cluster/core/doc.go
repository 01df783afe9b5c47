// Package core is the replication logic of one shore node: one Raft group per site, recovery
// after a restart, membership, snapshots and cluster time.
//
// It has no goroutine, socket or clock, and a seed determines its random choices. The caller
// passes in time and messages, and gets back messages to send and jobs to run. Everything that
// writes to the disk or runs a state machine is a job. docs/format/replication.md has the rules.
//
// # Departures from etcd Raft
//
// The library is unmodified, and runs with asynchronous storage writes, PreVote and CheckQuorum.
// The calling code differs from its documented use in these ways, and in no others:
//
//   - Only a leader is ticked. A follower's timers are in election, which is faster than Raft's,
//     deterministic, and also reacts to the end of a connection.
//   - A leader is ticked only when a member or its quorum needs a heartbeat (heartbeater). Otherwise its
//     node's envelopes and reports show that it lives (election.isLeaderAlive).
//   - Followers drop the entries and heartbeats of a leader with a slow path (isPeerPathSlow).
//   - A pre-vote response does not wait for the log write (logAppender.append), since it promises nothing.
//   - A change of the commit index alone is not synced (logAppender.write), unless it commits a
//     change of membership (applier.applyMembershipChange).
//   - A restarted replica does not trust its disk. It drops Raft messages until its peers have
//     answered, and then withholds some votes (recovery.mayStep).
//   - While one voter is down, the other two drop its messages until both have readmitted it (exclusion).
//   - A heartbeat carries the term of the entry at its commit index, so that a follower that has
//     lost acknowledged entries notices (recovery.checkHeartbeat). It rejoins under a new member ID.
//   - A leader answers a voter's ReadIndex request without a round of heartbeats, because the two
//     are a quorum of three (readBarriers.answerFollower).
//   - Raft forwards no proposals. proposer forwards commands with sequence numbers, and batcher
//     removes duplicates.
//   - A repeated probe carries one entry (raftStorage.Entries).
//   - A leader without budget for a lagging member's entries calls them compacted, and its snapshot unavailable.
//   - MsgSnap never crosses the network. It starts a chunked transfer (snapshotSender), at whose end
//     the receiver steps a MsgSnap of its own (snapshotReceiver.finishChunk).
//   - Membership changes take effect when they are dispatched, before the state machine has applied
//     the entries that precede them (applier.dispatchEntries).
//   - A restarted replica defers committed entries, and skips those that a peer's state covers (fastForward).
//   - A leadership transfer is aborted after leaderTimeout, not after an election timeout (handover).
//   - Logs belong to a lineage, and messages of another lineage are dropped (lineageTracker). A restore
//     or a forced recovery rewrites the membership outside the log (AdoptBackup, ForceRecovery).
package core
