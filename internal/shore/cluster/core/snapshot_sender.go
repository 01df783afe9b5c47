package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

type transferState uint8

const (
	// awaitingExport: the snapshot is being taken.
	awaitingExport transferState = iota
	// readingChunk: a job reads the next chunk.
	readingChunk
	// awaitingAck: chunk is in flight. The transfer fails at deadline.
	awaitingAck
	// transferRefused and transferDelivered are final. Raft learns the outcome at deadline.
	transferRefused
	transferDelivered
)

// outgoingTransfer streams a snapshot to one member. Its times are uptimes.
type outgoingTransfer struct {
	state  transferState
	export *storage.Export
	// chunk.data and isLastChunk are valid in awaitingAck.
	chunk            transferMessage
	isLastChunk      bool
	sentAt, deadline time.Duration
}

// snapshotSender runs the leader's transfers, at most one per member.
type snapshotSender struct {
	replica   *replica
	transfers []*outgoingTransfer
}

func (s *snapshotSender) isActive() bool { return len(s.transfers) > 0 }

func (s *snapshotSender) startTransfer(member uint64) {
	r := s.replica
	s.stopMatching(func(t *outgoingTransfer) bool { return t.chunk.to == member })
	r.logger.Info("sending a snapshot", "node", r.node.getNodeName(member))
	t := &outgoingTransfer{
		chunk: transferMessage{transferID: r.node.random.Uint64(), from: r.log.MemberID, to: member, term: r.raft.term},
	}
	s.transfers = append(s.transfers, t)
	r.snapshots.requestExport(func(export *storage.Export, err error) {
		switch {
		case err != nil:
			t.state, t.deadline = transferRefused, r.node.uptime+chunkRetryInterval
		case slices.Contains(s.transfers, t):
			t.export = export
			s.becomeReadingChunk(t)
		default:
			r.node.submit(&r.transferQueue, export.Close, nil)
		}
	})
}

func (s *snapshotSender) becomeReadingChunk(t *outgoingTransfer) {
	r := s.replica
	t.state = readingChunk
	var data []byte
	var isLast bool
	r.node.submit(&r.transferQueue, func() (err error) {
		data, isLast, err = t.export.ReadChunk()
		return err
	}, func() { s.becomeAwaitingAck(t, data, isLast) })
}

func (s *snapshotSender) becomeAwaitingAck(t *outgoingTransfer, data []byte, isLast bool) {
	t.state, t.deadline = awaitingAck, s.replica.node.uptime+transferTimeout
	t.chunk.data, t.isLastChunk = data, isLast
	s.sendChunk(t)
}

func (s *snapshotSender) sendChunk(t *outgoingTransfer) {
	t.sentAt = s.replica.node.uptime
	t.chunk.sendCount++
	s.replica.send(t.chunk.to, itemChunk, t.chunk.appendTo(nil))
}

func (s *snapshotSender) sendQuery(t *outgoingTransfer) {
	t.sentAt = s.replica.node.uptime
	query := t.chunk
	query.isQuery, query.data = true, nil
	s.replica.send(query.to, itemChunk, query.appendTo(nil))
}

func (s *snapshotSender) receiveAck(payload []byte) error {
	r := s.replica
	ack, err := parseTransferMessage(payload)
	index := slices.IndexFunc(s.transfers, func(t *outgoingTransfer) bool {
		return t.state == awaitingAck && t.chunk.transferID == ack.transferID && t.chunk.sequence == ack.sequence
	})
	if err != nil || index < 0 {
		return err
	}
	t := s.transfers[index]
	if ack.isQuery {
		if ack.sendCount == t.chunk.sendCount {
			s.sendChunk(t)
		}
		return nil
	}
	t.chunk.data = nil
	t.chunk.sequence++
	switch {
	case len(ack.data) > 0:
		r.logger.Warn("snapshot refused", "node", r.node.getNodeName(t.chunk.to), "reason", string(ack.data))
		t.state, t.deadline = transferRefused, r.node.uptime+chunkRetryInterval
	case t.isLastChunk:
		t.state, t.deadline = transferDelivered, r.node.uptime+installDelay
	default:
		s.becomeReadingChunk(t)
	}
	return nil
}

// stopMatching ends the transfers that shouldStop selects.
func (s *snapshotSender) stopMatching(shouldStop func(*outgoingTransfer) bool) {
	r := s.replica
	s.transfers = slices.DeleteFunc(s.transfers, func(t *outgoingTransfer) bool {
		isStopped := shouldStop(t)
		if isStopped && t.export != nil {
			r.node.submit(&r.transferQueue, t.export.Close, nil)
		}
		return isStopped
	})
}

func (s *snapshotSender) stopAll() { s.stopMatching(func(*outgoingTransfer) bool { return true }) }

// checkTimeouts asks for overdue acknowledgements, and ends the transfers that are over.
func (s *snapshotSender) checkTimeouts() {
	r, uptime := s.replica, s.replica.node.uptime
	s.stopMatching(func(t *outgoingTransfer) bool {
		switch {
		case r.raft.getProgress(t.chunk.to).State != tracker.StateSnapshot:
			return true
		case t.state == awaitingExport || t.state == readingChunk:
		case uptime >= t.deadline:
			status := raft.SnapshotFailure
			if t.state == transferDelivered {
				status = raft.SnapshotFinish
			}
			if t.state == awaitingAck {
				r.logger.Warn("the snapshot transfer restarts, because a chunk was not acknowledged",
					"node", r.node.getNodeName(t.chunk.to), "timeout", transferTimeout)
			}
			r.raft.getForInput().ReportSnapshot(t.chunk.to, status)
			return true
		case t.state == awaitingAck && uptime-t.sentAt >= chunkRetryInterval:
			s.sendQuery(t)
		}
		return false
	})
}
