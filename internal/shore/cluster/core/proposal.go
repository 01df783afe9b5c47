package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// commandOverheadBytes makes the queue limits bound the number of small commands too.
const commandOverheadBytes = 32

type pendingCommand struct {
	data       []byte
	proposedAt time.Duration
}

// proposer keeps the commands proposed on this replica until it sees them committed.
type proposer struct {
	origin  uint64
	pending []pendingCommand
	// firstSequence numbers pending[0]. The current leader has been sent pending[:sentCount].
	firstSequence uint64
	sentCount     int
	pendingBytes  int
	// progressAt is the uptime of the last commit of a command, or of the last resend.
	progressAt time.Duration
}

type queuedCommand struct {
	mark
	data []byte
}

// batcher collects commands on the leader. Within a term it accepts each origin's commands once
// and in order, so resending costs the log nothing.
type batcher struct {
	nextSequences map[uint64]uint64
	queue         []queuedCommand
	queuedBytes   int
	// repeats holds the marks of origins that resent commands which the log already has.
	repeats     []mark
	nextEntryAt time.Duration
}

// Propose submits command, which it retains, to site's log. The command is committed at least
// once, unless no quorum is reached within ten seconds or this process stops first.
func (n *Node) Propose(now time.Duration, site string, command []byte) {
	r, err := n.getReplica(now, site)
	if err != nil {
		return
	}
	if len(command) > MaxCommandBytes {
		r.counters.DroppedCommandCount++
		return
	}
	p := &r.proposer
	if len(p.pending) == 0 {
		p.progressAt = n.uptime
	}
	p.pending = append(p.pending, pendingCommand{data: command, proposedAt: now})
	for p.pendingBytes += commandOverheadBytes + len(command); p.pendingBytes > maxQueuedBytes; {
		r.dropOldestCommand()
	}
}

func (p *proposer) removeOldest() {
	p.pendingBytes -= commandOverheadBytes + len(p.pending[0].data)
	p.pending[0] = pendingCommand{}
	p.pending, p.firstSequence, p.sentCount = p.pending[1:], p.firstSequence+1, max(p.sentCount-1, 0)
}

func (r *replica) dropOldestCommand() {
	r.proposer.removeOldest()
	r.counters.DroppedCommandCount++
}

func (r *replica) releaseCommands(marks []mark) {
	p := &r.proposer
	for _, m := range marks {
		for m.origin == p.origin && p.firstSequence < m.nextSequence && len(p.pending) > 0 {
			p.removeOldest()
			p.progressAt = r.node.uptime
		}
	}
}

func (r *replica) tickProposer() {
	p := &r.proposer
	for len(p.pending) > 0 && r.node.now-p.pending[0].proposedAt > commandLifetime {
		r.dropOldestCommand()
	}
	if r.node.uptime-p.progressAt >= forwardTimeout {
		p.sentCount, p.progressAt = 0, r.node.uptime
	}
}

// resetForwarding follows each change of the leader or the term.
func (r *replica) resetForwarding() {
	r.proposer.sentCount, r.proposer.progressAt = 0, r.node.uptime
	r.batcher = batcher{}
}

func (r *replica) forwardCommands() {
	p := &r.proposer
	for r.leader != raft.None && p.sentCount < len(p.pending) {
		f := forward{origin: p.origin, baseSequence: p.firstSequence, firstSequence: p.firstSequence + uint64(p.sentCount)}
		for size := 0; size < batchBytes && p.sentCount < len(p.pending); p.sentCount++ {
			f.commands = append(f.commands, p.pending[p.sentCount].data)
			size += commandOverheadBytes + len(p.pending[p.sentCount].data)
		}
		if r.isLeader() {
			r.batcher.add(f)
		} else {
			r.send(r.leader, itemForward, f.appendTo(nil))
		}
	}
}

func (r *replica) receiveForward(payload []byte) error {
	f, err := parseForward(payload)
	if r.processOutput(); err == nil && r.isLeader() {
		r.batcher.add(f)
	}
	return err
}

func (b *batcher) add(f forward) {
	if b.nextSequences == nil {
		b.nextSequences = map[uint64]uint64{}
	}
	next := max(b.nextSequences[f.origin], f.baseSequence)
	if f.firstSequence < next && !slices.ContainsFunc(b.queue, func(queued queuedCommand) bool { return queued.origin == f.origin }) {
		b.repeats = setMark(b.repeats, mark{f.origin, next}) // the origin may have skipped the mark through a snapshot
	}
	for offset, command := range f.commands {
		if f.firstSequence+uint64(offset) == next && b.queuedBytes < maxQueuedBytes {
			next++
			b.queue = append(b.queue, queuedCommand{mark{f.origin, next}, command})
			b.queuedBytes += commandOverheadBytes + len(command)
		}
	}
	b.nextSequences[f.origin] = next
}

func setMark(marks []mark, m mark) []mark {
	if index := slices.IndexFunc(marks, func(other mark) bool { return other.origin == m.origin }); index >= 0 {
		marks[index] = m
		return marks
	}
	return append(marks, m)
}

// hasRedundancy reports whether a commit needs two disks. It does not right after a restore or a
// forced recovery, so commands wait until a second voter has joined.
func (r *replica) hasRedundancy() bool { return len(r.dispatched.Membership.Voters) > 1 }

// proposeBatch turns the queued commands into entries.
func (r *replica) proposeBatch() {
	b, n := &r.batcher, r.node
	for r.hasRedundancy() && len(b.queue) > 0 || n.uptime >= b.nextEntryAt {
		data, size := entryData{timeMs: n.clock.GetTimeMs(n.now), marks: slices.Clone(b.repeats)}, 0
		data.era = n.clock.GetEra()
		data.epoch = Epoch{ID: r.log.Lineage.GetEpoch(), IsRollback: r.log.Lineage.Generation > 0}
		for _, queued := range b.queue {
			if size >= batchBytes || !r.hasRedundancy() {
				break
			}
			data.marks, data.commands = setMark(data.marks, queued.mark), append(data.commands, queued.data)
			size += commandOverheadBytes + len(queued.data)
		}
		if r.getRaftForInput().Propose(data.appendTo(make([]byte, 0, size+128))) != nil {
			return // a handover is in progress, or too much is uncommitted
		}
		b.queue, b.queuedBytes, b.repeats = slices.Delete(b.queue, 0, len(data.commands)), b.queuedBytes-size, nil
		b.nextEntryAt = n.uptime + idleEntryInterval
	}
}
