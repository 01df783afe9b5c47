package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// memberProgress says that a member has made no progress beyond match since a running time.
type memberProgress struct {
	member, match uint64
	since         time.Duration
}

// heartbeater ticks a leader's Raft instance, which sends a round of heartbeats and counts toward its quorum check.
// Followers learn from their node's path that the leader lives, so a round is needed only to repeat what a member
// has lost, or to make a leader without a quorum step down.
type heartbeater struct {
	replica *replica
	// checkAt and sentAt are uptimes.
	checkAt, sentAt time.Duration
	members         []memberProgress
}

// tick runs on the leader.
func (h *heartbeater) tick() {
	r, n := h.replica, h.replica.node
	if n.uptime < h.checkAt {
		return
	}
	h.checkAt = n.uptime + heartbeatInterval - TickInterval/2
	// quorumCheckHeartbeats of these intervals exceed two round trips.
	isProbeDue := n.uptime-h.sentAt >= 2*heartbeatInterval-TickInterval/2+n.roundTrip/4
	if h.findStalledMember() || isProbeDue && !h.hasResponsiveQuorum() {
		h.sentAt = n.uptime
		r.raft.getForInput().Tick()
	}
}

// findStalledMember reports whether a member lacks entries although its node has answered a later envelope. The rounds
// thereby slow down with the path or the peer, and add no load to one that is behind.
func (h *heartbeater) findStalledMember() (isFound bool) {
	r, n := h.replica, h.replica.node
	previous, now := h.members, n.getRunningTime()
	h.members = make([]memberProgress, 0, len(previous))
	r.raft.rawNode.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := n.findMemberPeer(member)
		if p == nil || progress.Match >= r.log.Last.Index {
			return
		}
		current := memberProgress{member: member, match: progress.Match, since: now}
		if index := slices.IndexFunc(previous, func(other memberProgress) bool {
			return other.member == member && other.match == progress.Match
		}); index >= 0 {
			// An acknowledgement waits for the write in flight and then its own.
			if p.path.confirmedAt > previous[index].since+min(2*p.state.writeLatency, slowDelay) {
				isFound = true
			} else {
				current.since = previous[index].since
			}
		}
		h.members = append(h.members, current)
	})
	return isFound
}

func (h *heartbeater) hasResponsiveQuorum() bool {
	r, membership := h.replica, h.replica.getMembership()
	isQuorum := func(voters []uint64) bool {
		count := 0
		for _, voter := range voters {
			if voter == r.log.MemberID || r.node.isResponsive(r.node.findMemberPeer(voter)) {
				count++
			}
		}
		return len(voters) == 0 || 2*count > len(voters)
	}
	return isQuorum(membership.Voters) && isQuorum(membership.Outgoing)
}
