package core

import "time"

// commandOverheadBytes makes the queue limits bound the number of small commands too.
const commandOverheadBytes = 32

func getQueuedBytes(command []byte) int { return commandOverheadBytes + len(command) }

type pendingCommand struct {
	data       []byte
	proposedAt time.Duration
}

// proposer keeps the commands proposed on this replica until it sees them committed.
type proposer struct {
	replica *replica
	origin  uint64
	pending []pendingCommand
	// firstSequence numbers pending[0]. The current leader has been sent pending[:sentCount].
	firstSequence uint64
	sentCount     int
	pendingBytes  int
	// progressAt is the uptime of the last commit of a command, or of the last resend.
	progressAt time.Duration
}

// Propose submits command, which it retains, to site's log. The command is committed at least
// once, unless no quorum is reached within ten seconds or this process stops first.
func (n *Node) Propose(now time.Duration, site string, command []byte) {
	if r, err := n.getReplica(now, site); err == nil {
		r.proposer.add(command)
	}
}

func (p *proposer) add(command []byte) {
	r := p.replica
	if len(command) > MaxCommandBytes {
		r.counters.DroppedCommandCount++
		return
	}
	if len(p.pending) == 0 {
		p.progressAt = r.node.uptime
	}
	p.pending = append(p.pending, pendingCommand{data: command, proposedAt: r.node.now})
	r.markDirty()
	p.pendingBytes += getQueuedBytes(command)
	for p.pendingBytes > maxQueuedBytes {
		p.dropOldest()
	}
}

func (p *proposer) removeOldest() {
	p.pendingBytes -= getQueuedBytes(p.pending[0].data)
	p.pending[0] = pendingCommand{}
	p.pending = p.pending[1:]
	p.firstSequence++
	p.sentCount = max(p.sentCount-1, 0)
}

func (p *proposer) dropOldest() {
	p.removeOldest()
	p.replica.counters.DroppedCommandCount++
}

// releaseCommands removes the commands that the marks of a committed entry cover.
func (p *proposer) releaseCommands(marks []mark) {
	for _, m := range marks {
		for m.origin == p.origin && p.firstSequence < m.nextSequence && len(p.pending) > 0 {
			p.removeOldest()
			p.progressAt = p.replica.node.uptime
		}
	}
}

func (p *proposer) tick() {
	n := p.replica.node
	for len(p.pending) > 0 && n.now-p.pending[0].proposedAt > commandLifetime {
		p.dropOldest()
	}
	if len(p.pending) == 0 {
		return
	}
	// Only the time through which the leader has received everything counts, so a slow path gets no repetitions.
	confirmedAt := n.uptime
	if leader := n.findMemberPeer(p.replica.raft.leader); leader != nil {
		confirmedAt = leader.path.confirmedAt
	}
	if confirmedAt-p.progressAt >= forwardTimeout+2*n.roundTrip {
		p.restartForwarding()
		p.replica.markDirty()
	}
}

// restartForwarding makes the next flush send every pending command again.
func (p *proposer) restartForwarding() { p.sentCount, p.progressAt = 0, p.replica.node.uptime }

func (p *proposer) forwardCommands() {
	r := p.replica
	for r.raft.hasLeader() && p.sentCount < len(p.pending) {
		batch := forward{
			origin: p.origin, baseSequence: p.firstSequence, firstSequence: p.firstSequence + uint64(p.sentCount),
		}
		for size := 0; size < batchBytes && p.sentCount < len(p.pending); p.sentCount++ {
			command := p.pending[p.sentCount].data
			batch.commands = append(batch.commands, command)
			size += getQueuedBytes(command)
		}
		if r.raft.isLeader() {
			r.batcher.add(batch)
		} else {
			r.send(r.raft.leader, itemForward, batch.appendTo(nil))
		}
	}
}
