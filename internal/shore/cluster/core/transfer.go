package core

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// transferMessage is a chunk or its acknowledgement. One chunk is in flight, which bounds the
// memory on both ends and lets the slower disk set the pace.
type transferMessage struct {
	transferID, from, to, term, sequence uint64
	// data is the chunk. In an acknowledgement it is empty, or the reason for a refusal.
	data []byte
}

func (m transferMessage) appendTo(dst []byte) []byte {
	for _, value := range []uint64{m.transferID, m.from, m.to, m.term, m.sequence} {
		dst = binary.AppendUvarint(dst, value)
	}
	return append(dst, m.data...)
}

func parseTransferMessage(payload []byte) (transferMessage, error) {
	reader := wire.NewReader(payload)
	m := transferMessage{
		transferID: reader.ReadUvarint(), from: reader.ReadUvarint(), to: reader.ReadUvarint(),
		term: reader.ReadUvarint(), sequence: reader.ReadUvarint(), data: reader.ReadRest(),
	}
	return m, reader.Err()
}

// sender streams a snapshot from the leader to one member. Its times are uptimes.
type sender struct {
	// chunk.data is nil unless a chunk is in flight.
	chunk            transferMessage
	export           *storage.Export
	isLast, finished bool
	sentAt, deadline time.Duration
}

// receiver stages one incoming snapshot.
type receiver struct {
	nextSequence uint64
	// staged is nil once the install has taken it over.
	staged    *storage.Import
	isWriting bool
	heardAt   time.Duration
}

func (r *replica) startTransfer(member uint64) {
	r.stopSenders(func(s *sender) bool { return s.chunk.to == member })
	r.logger.Info("sending a snapshot", "node", r.node.getNodeName(member))
	s := &sender{chunk: transferMessage{transferID: r.node.random.Uint64(), from: r.log.MemberID, to: member, term: r.term}}
	r.senders = append(r.senders, s)
	r.requestExport(func(export *storage.Export, err error) {
		if s.export = export; err != nil {
			return
		}
		if slices.Contains(r.senders, s) {
			r.sendNextChunk(s)
		} else {
			r.node.submit(&r.transferQueue, export.Close, nil)
		}
	})
}

func (r *replica) sendNextChunk(s *sender) {
	var data []byte
	var isLast bool
	r.node.submit(&r.transferQueue, func() (err error) {
		data, isLast, err = s.export.ReadChunk()
		return err
	}, func() {
		s.chunk.data, s.isLast, s.deadline = data, isLast, r.node.uptime+transferTimeout
		r.sendChunk(s)
	})
}

func (r *replica) sendChunk(s *sender) {
	s.sentAt = r.node.uptime
	r.send(s.chunk.to, itemChunk, s.chunk.appendTo(nil))
}

func (r *replica) receiveChunkAck(payload []byte) error {
	ack, err := parseTransferMessage(payload)
	index := slices.IndexFunc(r.senders, func(s *sender) bool {
		return s.chunk.transferID == ack.transferID && s.chunk.sequence == ack.sequence && s.chunk.data != nil
	})
	if err != nil || index < 0 {
		return err
	}
	s := r.senders[index]
	s.chunk.data, s.chunk.sequence = nil, s.chunk.sequence+1
	switch {
	case len(ack.data) > 0:
		r.logger.Warn("snapshot refused", "node", r.node.getNodeName(s.chunk.to), "reason", string(ack.data))
		s.deadline = r.node.uptime + chunkRetryInterval
	case s.isLast:
		s.finished, s.deadline = true, r.node.uptime+installDelay
	default:
		r.sendNextChunk(s)
	}
	return nil
}

// stopSenders ends the transfers that shouldStop selects.
func (r *replica) stopSenders(shouldStop func(*sender) bool) {
	r.senders = slices.DeleteFunc(r.senders, func(s *sender) bool {
		stop := shouldStop(s)
		if stop && s.export != nil {
			r.node.submit(&r.transferQueue, s.export.Close, nil)
		}
		return stop
	})
}

func (r *replica) cancelTransfers() { r.stopSenders(func(*sender) bool { return true }) }

func (r *replica) maintainTransfers() {
	uptime := r.node.uptime
	r.stopSenders(func(s *sender) bool {
		switch {
		case r.getProgress(s.chunk.to).State != tracker.StateSnapshot:
			return true
		case s.deadline != 0 && uptime >= s.deadline:
			status := raft.SnapshotFailure
			if s.finished {
				status = raft.SnapshotFinish
			}
			r.getRaftForInput().ReportSnapshot(s.chunk.to, status)
			return true
		case s.chunk.data != nil && uptime-s.sentAt >= chunkRetryInterval:
			r.sendChunk(s)
		}
		return false
	})
	if r.receiver != nil && uptime-r.receiver.heardAt >= transferTimeout {
		r.abortReceiver()
	}
}

func (r *replica) stopReceiver() {
	if r.receiver != nil && r.receiver.staged != nil {
		r.node.submit(&r.transferQueue, r.receiver.staged.Close, nil)
	}
	r.receiver = nil
}

func (r *replica) receiveChunk(p *peer, payload []byte) error {
	chunk, err := parseTransferMessage(payload)
	if err == nil && (chunk.from>>32 != p.key || chunk.term == 0 || chunk.transferID == 0) {
		err = fmt.Errorf("member %x in term %d is not a leader on node %s", chunk.from, chunk.term, p.name)
	}
	if err != nil || chunk.to != r.log.MemberID || chunk.term < r.term || r.isAwaitingAnswers() {
		return err
	}
	if chunk.transferID == r.lastTransferID && (r.receiver == nil || chunk.sequence < r.receiver.nextSequence) {
		r.acknowledgeChunk(chunk, "") // the acknowledgement was lost
		return nil
	}
	if chunk.transferID != r.lastTransferID {
		if chunk.sequence != 0 {
			r.acknowledgeChunk(chunk, "the transfer is unknown to the receiver")
			return nil
		}
		if r.heldAppends != nil {
			return nil // the sender repeats the chunk
		}
		r.stopReceiver()
		r.lastTransferID, r.receiver = chunk.transferID, &receiver{staged: r.node.disk.BeginImport()}
	}
	if r.receiver.heardAt = r.node.uptime; chunk.sequence == r.receiver.nextSequence && !r.receiver.isWriting {
		r.stageChunk(r.receiver, chunk)
	}
	return nil
}

func (r *replica) acknowledgeChunk(chunk transferMessage, refusal string) {
	chunk.data = []byte(refusal)
	r.send(chunk.from, itemChunkAck, chunk.appendTo(nil))
}

func (r *replica) stageChunk(current *receiver, chunk transferMessage) {
	var complete bool
	var err error
	staged := current.staged
	current.isWriting = true
	r.node.submit(&r.transferQueue, func() error {
		if complete, err = staged.WriteChunk(chunk.data); err == nil && staged.Site != r.site {
			err = fmt.Errorf("the snapshot is of site %q", staged.Site)
		}
		return nil // a bad chunk ends the transfer, not the node
	}, func() {
		if r.receiver != current {
			return
		}
		if err != nil {
			r.acknowledgeChunk(chunk, err.Error())
			r.abortReceiver()
			return
		}
		current.isWriting, current.nextSequence = false, chunk.sequence+1
		if r.acknowledgeChunk(chunk, ""); !complete {
			return
		}
		// If Raft accepts the snapshot, its output leads to installSnapshot.
		r.step(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(chunk.from), To: new(chunk.to), Term: new(chunk.term), Snapshot: staged.Snapshot.GetRaftSnapshot(),
		})
		r.processOutput()
		r.stopReceiver()
	})
}

// abortReceiver makes the later chunks of the transfer count as unknown.
func (r *replica) abortReceiver() {
	r.stopReceiver()
	r.lastTransferID = 0
}
