package core

import (
	"slices"
	"time"
)

type queuedCommand struct {
	mark
	data []byte
}

// batcher turns commands into entries on the leader. Within a term it accepts each origin's
// commands once and in order, so resending costs the log nothing.
type batcher struct {
	replica       *replica
	nextSequences map[uint64]uint64
	queue         []queuedCommand
	queuedBytes   int
	// repeats holds the marks of origins that resent commands which the log already has.
	repeats []mark
	idle    idleSchedule
	// nextEarlyAt is the monotonic time before which proposeEarly does nothing.
	nextEarlyAt time.Duration
}

// reset follows each change of the leader or the term.
func (b *batcher) reset() { *b = batcher{replica: b.replica} }

func (b *batcher) receiveForward(payload []byte) error {
	batch, err := parseForward(payload)
	if err != nil {
		return err
	}
	b.replica.raft.processOutput()
	if b.replica.raft.isLeader() {
		b.add(batch)
	}
	return nil
}

func (b *batcher) add(batch forward) {
	if b.nextSequences == nil {
		b.nextSequences = map[uint64]uint64{}
	}
	next := max(b.nextSequences[batch.origin], batch.baseSequence)
	hasOrigin := func(queued queuedCommand) bool { return queued.origin == batch.origin }
	if batch.firstSequence < next && !slices.ContainsFunc(b.queue, hasOrigin) {
		// The origin may have skipped the mark through a snapshot.
		b.repeats = setMark(b.repeats, mark{batch.origin, next})
		b.requestEntry(minIdleInterval)
	}
	for offset, command := range batch.commands {
		if batch.firstSequence+uint64(offset) == next && b.queuedBytes < maxQueuedBytes {
			next++
			b.queue = append(b.queue, queuedCommand{mark{batch.origin, next}, command})
			b.queuedBytes += getQueuedBytes(command)
		}
	}
	b.nextSequences[batch.origin] = next
}

func setMark(marks []mark, m mark) []mark {
	if index := slices.IndexFunc(marks, func(other mark) bool { return other.origin == m.origin }); index >= 0 {
		marks[index] = m
		return marks
	}
	return append(marks, m)
}

func (b *batcher) mayProposeCommands() bool {
	return b.replica.hasRedundancy() && b.replica.isPlanned()
}

// proposeEntries proposes the queued commands, or an empty entry if one is due.
func (b *batcher) proposeEntries() {
	r := b.replica
	for b.mayProposeCommands() && len(b.queue) > 0 && !b.waitsForMoreCommands() || b.isIdleEntryDue() {
		data, size := b.buildEntry()
		if r.raft.getForInput().Propose(data.appendTo(make([]byte, 0, size+128))) != nil {
			return // a handover is in progress, or too much is uncommitted
		}
		b.queue = slices.Delete(b.queue, 0, len(data.commands))
		b.queuedBytes -= size
		b.repeats = nil
		b.scheduleIdleEntry(len(data.commands) > 0)
	}
}

// proposeEarly spares commands the wait for the tick while the site has no entry in progress. A node with many
// replicas keeps that wait, so that its sites share messages and fsyncs. See journal/decisions/high-lag.md.
func (b *batcher) proposeEarly() {
	r, n := b.replica, b.replica.node
	if n.options.ProposesEarly && len(b.queue) > 0 && len(n.replicas) <= maxEarlyReplicaCount &&
		n.now >= b.nextEarlyAt && r.raft.isLeader() && r.applier.index == r.log.Last.Index {
		b.nextEarlyAt = n.now + minEarlyInterval
		b.proposeEntries()
	}
}

// buildEntry returns an entry with a prefix of the queue, and that prefix's share of queuedBytes.
func (b *batcher) buildEntry() (data entryData, size int) {
	r, n := b.replica, b.replica.node
	data = entryData{
		timeMs: n.clock.GetTimeMs(n.now), era: n.clock.GetEra(), marks: slices.Clone(b.repeats),
		epoch: Epoch{ID: r.log.Lineage.GetEpoch(), IsRollback: r.log.Lineage.Generation > 0},
		entryControl: entryControl{
			applyVersion: r.applier.version, fingerprint: r.applier.getProposedFingerprint(),
			isSuspended: !r.isPlanned(), activated: r.selectActivated(),
		},
	}
	for _, queued := range b.queue {
		if size >= batchBytes || !b.mayProposeCommands() {
			break
		}
		data.marks, data.commands = setMark(data.marks, queued.mark), append(data.commands, queued.data)
		size += getQueuedBytes(queued.data)
	}
	return data, size
}
