package core

import (
	"cmp"
	"slices"
	"time"
)

// A node keeps its part in a site only while it makes progress in time, or while no other voter does better. The rule
// is isOutperformed. It is applied to the two things that a commit waits for: a disk, and the path to a second voter.

// delay is how long something takes now, and the longest that it has taken lately. A voter is judged by current and its
// alternatives by peak, so that none yields to one that is as bad and only happens to be faster at the moment.
type delay struct{ current, peak time.Duration }

var noAnswer = delay{infiniteDelay, infiniteDelay}

// delayMeasure returns the delay of the voter on p, or on this node if p is nil, given the site's usable voters.
type delayMeasure func(n *Node, p *peer, voters []*peer) delay

// isOutperformed reports whether the delay of the voter on p exceeds slowDelay, while that of another, which reports
// capability, is at most half of it. p is nil for this node.
func (r *replica) isOutperformed(p *peer, measure delayMeasure, capability reportFlags) bool {
	var voters []*peer
	for _, voter := range r.getMembership().Voters {
		if voter == r.log.MemberID && r.recovery.state == recovered {
			voters = append(voters, nil)
		} else if r.hasMemberFlag(voter, capability) {
			voters = append(voters, r.node.findMemberPeer(voter))
		}
	}
	own := measure(r.node, p, voters).current
	return own > r.node.getSlowDelay() && slices.ContainsFunc(voters, func(other *peer) bool {
		return other != p && measure(r.node, other, voters).peak <= own/2
	})
}

func measureWriteLatency(n *Node, p *peer, _ []*peer) delay {
	latency := n.getWriteLatency()
	if p != nil {
		latency = p.state.writeLatency
	}
	return delay{latency, latency}
}

// measureQuorumDelay returns how long the first answer of another voter takes.
func measureQuorumDelay(n *Node, p *peer, voters []*peer) delay {
	least := noAnswer
	for _, other := range voters {
		answer := noAnswer
		switch {
		case other == p:
		case other == nil || p == nil:
			answer = n.getDelay(cmp.Or(p, other))
		default:
			answer = other.state.getDelay(p.name) // if p is slow, then so are its own reports
		}
		least = delay{min(least.current, answer.current), min(least.peak, answer.peak)}
	}
	return least
}

// isDiskSlow reports whether the site is better served by a ready peer, whose disk is much faster.
func (r *replica) isDiskSlow() bool {
	return r.node.getWriteLatency() > slowDelay && r.isOutperformed(nil, measureWriteLatency, flagReady)
}

// isPathSlow reports whether this node reaches its leader, or any other voter, much more slowly than another does.
func (r *replica) isPathSlow() bool {
	n, leader := r.node, r.node.findMemberPeer(r.raft.leader)
	isSlow := func(p *peer) bool { return n.isHeard(p) && n.getDelay(p).current > slowDelay }
	measure := func(n *Node, p *peer, voters []*peer) delay {
		if p == nil && leader != nil {
			return n.getDelay(leader)
		}
		return measureQuorumDelay(n, p, voters)
	}
	return slices.ContainsFunc(n.peers, isSlow) && r.isOutperformed(nil, measure, flagRecovered)
}

// isPeerPathSlow reports whether the voter on p reaches the others much more slowly than they reach each other. Such a
// leader may be unable to hand over, so its followers ignore it and elect another.
func (r *replica) isPeerPathSlow(p *peer) bool {
	return r.node.getDelay(p).current > slowDelay && r.isOutperformed(p, measureQuorumDelay, flagRecovered)
}

// slowness remembers how often a peer's path has become slow. A path can be slow only while it carries a leader's
// traffic, so each recurrence doubles the time until that peer gets a leadership back. All times are uptimes.
type slowness struct {
	lastSlowAt time.Duration
	// penalty is 0 if the path has not been slow within maxRebalanceDelay after the previous penalty.
	penalty time.Duration
}

func (s *slowness) update(uptime time.Duration, isSlow bool) {
	elapsed := uptime - s.lastSlowAt
	if elapsed > s.penalty+maxRebalanceDelay {
		s.penalty = 0
	}
	if isSlow {
		if elapsed > s.penalty {
			s.penalty = min(max(2*s.penalty, rebalanceDelay), maxRebalanceDelay)
		}
		s.lastSlowAt = uptime
	}
}

func (s *slowness) isPenalized(uptime time.Duration) bool { return uptime-s.lastSlowAt < s.penalty }

func (r *replica) isSlow() bool { return r.isDiskSlow() || r.isPathSlow() }
