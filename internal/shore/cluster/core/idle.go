package core

import (
	"slices"
	"time"
)

// Entries without commands carry cluster time to the state machine. They become rarer while a site has neither commands
// nor readers, so that a timer of the state machine is late by at most 1/idleDivisor of that time. A read gets a fresh
// entry first, so no reader sees the difference.

// idleSchedule is a leader's schedule of those entries. All times are uptimes.
type idleSchedule struct {
	lastEntryAt, nextEntryAt time.Duration
	// lastReadAt is that of any replica's last round of reads, and frequentUntil follows the second of two close ones.
	lastReadAt, frequentUntil time.Duration
	// wakeIndex is that of the last entry that was made for a read.
	wakeIndex uint64
}

// isIdleEntryDue is false while earlier entries wait, so that a node that falls behind makes less work for itself.
func (b *batcher) isIdleEntryDue() bool {
	r := b.replica
	// The first entry of a leader, and one after a long pause, follow in any case.
	isForced := b.idle.lastEntryAt == 0 || r.node.uptime >= b.idle.lastEntryAt+maxIdleInterval
	return r.node.uptime >= b.idle.nextEntryAt && (isForced || r.log.Last.Index < r.applier.index+maxWaitingCount)
}

// getInitialIdleInterval returns the time from a command to the next entry without one, on a site without readers.
func (n *Node) getInitialIdleInterval() time.Duration {
	interval := min(time.Duration(len(n.replicas))*idleIntervalPerReplica, maxInitialIdleInterval)
	return max(interval.Truncate(minIdleInterval), minIdleInterval)
}

// scheduleIdleEntry follows each entry.
func (b *batcher) scheduleIdleEntry(hasCommands bool) {
	r, n := b.replica, b.replica.node
	interval := n.getInitialIdleInterval()
	if n.uptime < b.idle.frequentUntil {
		interval = minIdleInterval
	}
	b.idle.lastEntryAt, b.idle.nextEntryAt = n.uptime, n.uptime+interval
	if hasCommands {
		return
	}
	if n.uptime >= b.idle.frequentUntil && r.applier.dispatched.Index >= r.log.Last.Index {
		silenceMs := n.clock.GetTimeMs(n.now) - r.applier.lastCommandTimeMs
		silenceMs = min(silenceMs, idleDivisor*maxIdleInterval.Milliseconds())
		b.idle.nextEntryAt = n.uptime + max(time.Duration(silenceMs)*time.Millisecond/idleDivisor, interval)
	}
	b.idle.nextEntryAt = b.idle.nextEntryAt.Truncate(minIdleInterval) // idle sites share their messages and fsyncs
}

// requestEntry makes the next entry follow the last one within interval.
func (b *batcher) requestEntry(interval time.Duration) {
	b.idle.nextEntryAt = min(b.idle.nextEntryAt, b.idle.lastEntryAt+interval)
	b.replica.markDirty()
}

// prepareRead precedes the leader's answer to a round of reads. That answer must cover idle.wakeIndex.
func (b *batcher) prepareRead() {
	r, n := b.replica, b.replica.node
	if n.uptime-b.idle.lastReadAt <= readMemory {
		b.idle.frequentUntil = n.uptime + readMemory
		b.requestEntry(minIdleInterval)
	}
	b.idle.lastReadAt = n.uptime
	if n.uptime-b.idle.lastEntryAt > minIdleInterval+2*TickInterval && r.log.Commit == r.log.Last.Index {
		b.requestEntry(0)
		b.proposeEntries()
		r.raft.processOutput()
		b.idle.wakeIndex = r.log.Last.Index
	}
}

// requestNeededEntry runs on the leader. A replica is ready only after an entry of the present era, apply version and
// plan. A node that returns lacks one for all of its sites, which get theirs at a limited rate.
func (b *batcher) requestNeededEntry() {
	r, n := b.replica, b.replica.node
	isWaiting := func(member Member) bool {
		report, _ := r.getRecentReport(n.findMemberPeer(member.ID))
		return report.memberID == member.ID && !report.has(flagReady)
	}
	switch {
	case !r.isReady() || r.applier.isSuspended == r.isPlanned():
		b.requestEntry(minIdleInterval)
	case n.uptime-b.idle.lastEntryAt >= memberWakeInterval && n.wakeCount < maxWakeCount &&
		slices.ContainsFunc(r.membership.listMembers(), isWaiting):
		n.wakeCount++
		b.requestEntry(0)
	}
}

// isCurrent reports whether the replica has applied and verified every entry of a leader that has a quorum or answers.
// It then does not lag, however old the last entry is.
func (r *replica) isCurrent() bool {
	if r.applier.index != r.log.Last.Index || r.verifier.verified.index < r.verifier.gate.startedIndex.Load() {
		return false
	}
	if r.raft.isLeader() {
		return r.heartbeats.hasResponsiveQuorum()
	}
	p := r.node.findMemberPeer(r.raft.leader)
	return r.node.isResponsive(p) && r.election.isLeaderConfirmed(p) && p.findReport(r.site).last == r.log.Last
}

// getLagMs returns for how long the replica may have been behind, given the time of the last entry that counts.
func (r *replica) getLagMs(entryTimeMs int64) int64 {
	if r.isAsleep() {
		return 0
	}
	return r.node.clock.GetTimeMs(r.node.now) - max(entryTimeMs, r.currentTimeMs)
}
