package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/cluster/clustertime"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// envelopeVersion is the default of Options.ApplyVersion. Raising it takes a full stop, so a later change of the
// protocol or of Apply is a capability instead.
const envelopeVersion = 7

// itemKind says what an item of an envelope holds.
type itemKind uint8

const (
	itemTopology itemKind = iota + 1
	itemReports
	// The remaining kinds address one replica.
	itemRaft
	itemForward
	itemDigests
	itemChunk
	itemChunkAck
	// These require capability.FastForward.
	itemStateRequest
	itemStatePart
	itemStateRefusal
)

// header starts every envelope. Items follow until its end.
type header struct {
	// bootID identifies the sender's process.
	bootID uint64
	// challenge is the sender's nonce for the receiver, and echo the receiver's for the sender.
	challenge, echo uint64
	generation      uint64
	// processCount is the sender's peer.processCount for the receiver.
	processCount uint64
	// reportVersion is the sender's peer.reportVersion for the receiver.
	reportVersion uint64
	stamp         pathStamp
	reading       clustertime.Stamp
}

type item struct {
	kind    itemKind
	site    string
	lineage storage.Lineage
	payload []byte
}

func (h header) appendTo(dst []byte) []byte {
	dst = wire.AppendUint64(append(dst, envelopeVersion), h.bootID)
	dst = wire.AppendUint64(wire.AppendUint64(dst, h.challenge), h.echo)
	dst = wire.AppendUint64(binary.AppendUvarint(dst, h.generation), h.processCount)
	dst = binary.AppendVarint(binary.AppendUvarint(dst, h.reportVersion), int64(h.stamp.sentAt))
	dst = binary.AppendVarint(binary.AppendVarint(dst, int64(h.stamp.echo)), int64(h.stamp.holdTime))
	dst = binary.AppendVarint(binary.AppendVarint(dst, int64(h.reading.Monotonic)), int64(h.reading.Echo))
	dst = binary.AppendVarint(binary.AppendVarint(dst, h.reading.WallMs), int64(h.reading.Time))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(h.reading.Era))
	dst = binary.AppendVarint(binary.AppendVarint(dst, int64(h.reading.StepDelay)), int64(h.reading.StepPeriodLeft))
	return binary.AppendVarint(dst, h.reading.WitnessedLeadMs)
}

func (i item) appendTo(dst []byte) []byte {
	dst = append(dst, byte(i.kind))
	if i.kind >= itemRaft {
		dst = i.lineage.AppendTo(wire.AppendString(dst, i.site))
	}
	return wire.AppendBytes(dst, i.payload)
}

func parseEnvelope(data []byte) (header, []item, error) {
	reader := wire.NewReader(data)
	reader.ExpectVersion("peer protocol", envelopeVersion)
	h := header{
		bootID: reader.ReadUint64(), challenge: reader.ReadUint64(), echo: reader.ReadUint64(),
		generation: reader.ReadUvarint(), processCount: reader.ReadUint64(), reportVersion: reader.ReadUvarint(),
		stamp: pathStamp{
			sentAt: time.Duration(reader.ReadVarint()), echo: time.Duration(reader.ReadVarint()),
			holdTime: time.Duration(reader.ReadVarint()),
		},
		reading: clustertime.Stamp{
			Monotonic: time.Duration(reader.ReadVarint()), Echo: time.Duration(reader.ReadVarint()),
			WallMs: reader.ReadVarint(), Time: time.Duration(reader.ReadVarint()), Era: clock.Era(reader.ReadUint32()),
			StepDelay: time.Duration(reader.ReadVarint()), StepPeriodLeft: time.Duration(reader.ReadVarint()),
			WitnessedLeadMs: reader.ReadVarint(),
		},
	}
	var items []item
	for reader.Len() > 0 {
		i := item{kind: itemKind(reader.ReadUint8())}
		if i.kind < itemTopology || i.kind > itemStateRefusal {
			reader.Fail(fmt.Errorf("item kind %d is unknown", i.kind))
		} else if i.kind >= itemRaft {
			i.site, i.lineage = reader.ReadString(), storage.ReadLineage(reader)
		}
		i.payload = reader.ReadBytes()
		items = append(items, i)
	}
	return h, items, reader.Err()
}

// parseRaftMessage refuses the malformed messages on which Raft would panic.
func parseRaftMessage(payload []byte) (*raftpb.Message, error) {
	m := &raftpb.Message{}
	if err := proto.Unmarshal(payload, m); err != nil {
		return nil, err
	}
	valid := m.GetTerm() > 0
	switch m.GetType() {
	case raftpb.MsgApp:
		for offset, entry := range m.GetEntries() {
			valid = valid && entry.GetIndex() == m.GetIndex()+1+uint64(offset) && entry.GetTerm() <= m.GetTerm()
		}
	case raftpb.MsgReadIndex:
		valid = m.GetTerm() == 0 && len(m.GetEntries()) == 1
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		valid = valid && (len(m.GetContext()) == 0 || len(m.GetContext()) == 8)
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow:
	default:
		valid = false
	}
	if !valid {
		return nil, errors.New("raft message of type " + m.GetType().String() + " is malformed or not allowed")
	}
	return m, nil
}
