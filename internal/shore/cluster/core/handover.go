package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

type handoverState uint8

const (
	handoverIdle handoverState = iota
	// handoverRunning: a successor has been told to campaign, and Raft refuses proposals.
	handoverRunning
	// handoverBackoff: the last attempt was aborted, and the next waits for handoverInterval.
	handoverBackoff
)

// handover transfers the leadership away from a node that should not lead. All times are uptimes.
type handover struct {
	replica   *replica
	state     handoverState
	startedAt time.Duration
	// preferredUnreadyAt is when the site's first replica was last unable to lead.
	preferredUnreadyAt time.Duration
}

func (h *handover) postponeRebalance() { h.preferredUnreadyAt = h.replica.node.uptime }

// tick runs on the leader.
func (h *handover) tick() {
	r := h.replica
	if names := r.getReplicaNames(); len(names) == 0 || !h.canLead(names[0]) {
		h.postponeRebalance()
	}
	elapsed := r.node.uptime - h.startedAt
	if h.state == handoverRunning && elapsed >= leaderTimeout+2*r.node.roundTrip {
		h.abort()
	}
	if h.state == handoverBackoff && elapsed >= handoverInterval {
		h.state = handoverIdle
	}
	if h.state == handoverIdle && h.isDue() {
		h.start()
	}
}

func (h *handover) isDue() bool {
	r, n := h.replica, h.replica.node
	if n.stopping || r.isDiskSlow() || r.applier.isDiverged() {
		return true
	}
	// With one site there is no load to balance, and a handover pauses commits for a moment.
	names := r.getReplicaNames()
	isUnbalanced := len(n.topology.WithoutCatalog().Sites) > 1 && n.uptime-h.preferredUnreadyAt > rebalanceDelay &&
		!n.findPeer(names[0]).slowness.isPenalized(n.uptime)
	isDrained := len(names) > 0 && !slices.Contains(names, n.options.Name)
	// A handover would restart the snapshot transfers.
	return (isUnbalanced || isDrained) && !r.sender.isActive()
}

func (h *handover) start() {
	if successor := h.findSuccessor(); successor != 0 {
		h.state, h.startedAt = handoverRunning, h.replica.node.uptime
		h.replica.raft.getForInput().TransferLeader(successor)
	}
}

func (h *handover) abort() {
	h.state = handoverBackoff
	h.replica.raft.getForInput().TransferLeader(h.replica.log.MemberID) // a transfer to itself ends the pending one
}

func (h *handover) canLead(name string) bool {
	r := h.replica
	report, _ := r.getRecentReport(r.node.findPeer(name))
	return report.has(flagCanLead) && slices.Contains(r.getMembership().Voters, report.memberID)
}

// findSuccessor returns the first of the site's other replicas that can lead, or 0.
func (h *handover) findSuccessor() uint64 {
	r := h.replica
	// Raft does not campaign before it has applied every committed membership change.
	lastChangeIndex := r.log.LastChangeIndex
	if r.applier.dispatched.Index >= lastChangeIndex {
		lastChangeIndex = r.getMembership().Index
	}
	names := slices.Clone(r.getReplicaNames())
	if r.applier.isDiverged() {
		// No replica can copy a diverged leader, so even a voter that the site is moving away from is better.
		for _, member := range r.membership.listMembers() {
			names = append(names, member.Node)
		}
	}
	for _, name := range names {
		if !h.canLead(name) {
			continue
		}
		report := r.node.findPeer(name).findReport(r.site)
		isReplicating := r.raft.getProgress(report.memberID).State == tracker.StateReplicate
		if report.membership.Index >= lastChangeIndex && isReplicating {
			return report.memberID
		}
	}
	return 0
}
