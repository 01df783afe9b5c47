package core

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

type receiverState uint8

const (
	// receiverIdle: there is no transfer. transferID is 0, or names one that was received in full.
	receiverIdle receiverState = iota
	// awaitingChunk: the chunks before nextSequence are in staged.
	awaitingChunk
	// writingChunk: a job adds chunk nextSequence to staged.
	writingChunk
)

// snapshotReceiver stages one incoming snapshot at a time.
type snapshotReceiver struct {
	replica      *replica
	state        receiverState
	transferID   uint64
	nextSequence uint64
	staged       *storage.Import
	heardAt      time.Duration // an uptime
	// advancingUntil is the uptime progressMemory after the last chunk.
	advancingUntil time.Duration
	// spaceErr is the storage.ErrNoSpace of an earlier transfer, until the replica has caught up.
	spaceErr error
}

func (s *snapshotReceiver) isActive() bool { return s.state != receiverIdle }

// isAdvancing reports whether a chunk has arrived within progressMemory.
func (s *snapshotReceiver) isAdvancing() bool {
	return s.state == writingChunk || s.replica.node.uptime < s.advancingUntil
}

func (s *snapshotReceiver) start(transferID uint64) {
	s.becomeIdle()
	s.state, s.staged = awaitingChunk, s.replica.node.disk.BeginImport()
	s.transferID, s.nextSequence = transferID, 0
}

// becomeIdle discards what is staged.
func (s *snapshotReceiver) becomeIdle() {
	if s.isActive() {
		s.replica.node.submit(&s.replica.transferQueue, s.takeImport().Close, nil)
	}
}

// takeImport ends the transfer, and passes what is staged to the caller.
func (s *snapshotReceiver) takeImport() *storage.Import {
	staged := s.staged
	s.state, s.staged = receiverIdle, nil
	return staged
}

// abort makes the later chunks of the transfer count as unknown.
func (s *snapshotReceiver) abort() {
	s.becomeIdle()
	s.transferID = 0
}

func (s *snapshotReceiver) checkTimeout() {
	if s.isActive() && s.replica.node.uptime-s.heardAt >= transferTimeout {
		s.abort()
	}
}

func (s *snapshotReceiver) receiveChunk(p *peer, payload []byte) error {
	r := s.replica
	chunk, err := parseTransferMessage(payload)
	if err != nil {
		return err
	}
	if getMemberNodeKey(chunk.from) != p.key || chunk.term == 0 || chunk.transferID == 0 {
		return fmt.Errorf("member %x in term %d is not a leader on node %s", chunk.from, chunk.term, p.name)
	}
	if chunk.to != r.log.MemberID || chunk.term < r.raft.term || r.recovery.state == awaitingAnswers {
		return nil
	}
	switch isKnown := chunk.transferID == s.transferID; {
	case isKnown && (!s.isActive() || chunk.sequence < s.nextSequence):
		s.acknowledge(chunk, "") // the acknowledgement was lost
		return nil
	case isKnown:
	case chunk.sequence != 0:
		s.acknowledge(chunk, "the transfer is unknown to the receiver")
		return nil
	case r.appender.state == installingSnapshot:
		return nil // the sender repeats the chunk
	default:
		s.start(chunk.transferID)
	}
	s.heardAt = r.node.uptime
	switch {
	case s.state != awaitingChunk || chunk.sequence != s.nextSequence:
	case chunk.isQuery:
		r.send(chunk.from, itemChunkAck, payload)
	default:
		s.becomeWritingChunk(chunk)
	}
	return nil
}

func (s *snapshotReceiver) acknowledge(chunk transferMessage, refusal string) {
	chunk.isQuery, chunk.data = false, []byte(refusal)
	s.replica.send(chunk.from, itemChunkAck, chunk.appendTo(nil))
}

func (s *snapshotReceiver) becomeWritingChunk(chunk transferMessage) {
	r, staged := s.replica, s.staged
	s.state = writingChunk
	var isComplete bool
	var err error
	// The chunk is for the new member ID, so the discard is durable.
	isStoreObsolete := chunk.sequence == 0 && !r.hasData() && r.log.WasDiscarded
	r.node.submit(&r.transferQueue, func() error {
		if isStoreObsolete {
			if err := r.log.DeleteStore(); err != nil {
				return err
			}
		}
		if err = staged.CheckSpace(r.site); err == nil {
			isComplete, err = staged.WriteChunk(chunk.data)
		}
		if err == nil && staged.Site != r.site {
			err = fmt.Errorf("the snapshot is of site %q", staged.Site)
		}
		return nil // a bad chunk ends the transfer, not the node
	}, func() {
		if s.staged == staged {
			s.finishChunk(chunk, isComplete, err)
		}
	})
}

func (s *snapshotReceiver) finishChunk(chunk transferMessage, isComplete bool, err error) {
	r := s.replica
	if err != nil {
		if errors.Is(err, storage.ErrNoSpace) {
			s.spaceErr = err
		}
		s.acknowledge(chunk, err.Error())
		s.abort()
		return
	}
	s.state, s.nextSequence, s.advancingUntil = awaitingChunk, chunk.sequence+1, r.node.uptime+progressMemory
	s.acknowledge(chunk, "")
	if !isComplete {
		return
	}
	s.spaceErr = nil
	// If Raft accepts the snapshot, its output makes the logAppender take the import.
	r.raft.step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(chunk.from), To: new(chunk.to), Term: new(chunk.term),
		Snapshot: s.staged.Snapshot.GetRaftSnapshot(),
	})
	r.raft.processOutput()
	s.becomeIdle()
}

// discardLogForSpace gives up a log and store that a snapshot must replace, if the disk cannot hold both stores.
func (s *snapshotReceiver) discardLogForSpace() {
	r := s.replica
	switch {
	case s.spaceErr == nil:
	case r.isReady():
		s.spaceErr = nil // another leader had the entries
	case r.hasData() && r.mayDiscardLog(func(uint64) reportFlags { return flagReady }):
		r.logger.Warn("deleting the outdated replica to make room for a snapshot", "error", s.spaceErr)
		s.spaceErr = nil
		r.lineage.discardLog(r.log.Lineage)
	}
}
