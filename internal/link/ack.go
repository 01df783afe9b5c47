package link

import (
	"encoding/binary"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
)

// maxTimeMs keeps a peer's times in milliseconds within the range of time.Duration.
const maxTimeMs = 1 << 40

// ReplicaState is what a replica tells gateways about itself.
type ReplicaState struct {
	// ClusterTimeMs is a lower bound of cluster time, or 0 if the replica has none.
	ClusterTimeMs int64
	// Ready means that the replica expects its proposals to commit.
	Ready  bool
	Leader bool
}

// ack is the only message from shore to site. It is complete in itself, so losing one costs time only.
type ack struct {
	replica ReplicaState
	// identity has the incarnation of the newest packet and the ID of the Demux's state for it.
	identity identity
	// acceptsShortHeader means that the Receiver knows the Sender's complete identity.
	acceptsShortHeader bool
	// isForgotten means that the Demux has dropped the state that the Sender's identity names.
	isForgotten bool
	// knowsSeries means that the replica accepts segments with a series, which the first release rejects.
	knowsSeries bool

	// received holds recent packet numbers. The highest arrived at receiveTime on the replica's
	// monotonic clock, ackDelay before the ack was sent.
	received              rangeSet
	receiveTime, ackDelay time.Duration
	// applyDelay is how long the replica currently takes from receiving a block to applying it.
	applyDelay time.Duration

	// otherDeviceCount counts the devices of the site's other live gateways.
	otherDeviceCount uint64
	// otherCapacityKbps is their share of the link as they estimate it, or 0 if unknown. It replaces
	// outboxOffset when there is no outboxData, where gateways that do not know it ignore it.
	otherCapacityKbps uint64
	// committed counts only once the Sender holds the outbox up to outboxEnd, because the outbox
	// says which of the committed chunks the twin rejected.
	committed    [ClassCount]rangeSet
	outboxEnd    uint64
	outboxOffset uint64
	outboxData   []byte
}

func (a *ack) listFlags() []*bool {
	return []*bool{&a.replica.Ready, &a.replica.Leader, &a.acceptsShortHeader, &a.isForgotten, &a.knowsSeries}
}

func (a *ack) listDurations() []*time.Duration {
	return []*time.Duration{&a.receiveTime, &a.ackDelay, &a.applyDelay}
}

func (a *ack) append(dst []byte) []byte {
	var flags byte
	for bit, flag := range a.listFlags() {
		if *flag {
			flags |= 1 << bit
		}
	}
	dst = binary.AppendUvarint(a.identity.append(append(dst, Version, flags)), uint64(max(a.replica.ClusterTimeMs, 0)))
	dst = a.received.append(dst)
	for _, duration := range a.listDurations() {
		dst = binary.AppendUvarint(dst, uint64(duration.Milliseconds()))
	}
	dst = binary.AppendUvarint(dst, a.otherDeviceCount)
	for _, set := range a.committed {
		dst = set.append(dst)
	}
	if dst = binary.AppendUvarint(dst, a.outboxEnd); len(a.outboxData) > 0 {
		dst = append(binary.AppendUvarint(dst, a.outboxOffset), a.outboxData...)
	} else if a.otherCapacityKbps > 0 {
		dst = binary.AppendUvarint(dst, a.otherCapacityKbps)
	}
	return dst
}

func parseAck(data []byte) (*ack, error) {
	if len(data) > MaxPacketSize {
		return nil, fmt.Errorf("acknowledgement of %d bytes exceeds the limit of %d", len(data), MaxPacketSize)
	}
	reader := wire.NewReader(data)
	reader.ExpectVersion("link protocol", Version)
	a, flags := &ack{}, reader.ReadUint8()
	for bit, flag := range a.listFlags() {
		*flag = flags&(1<<bit) != 0
	}
	a.identity, a.replica.ClusterTimeMs = readIdentity(reader), int64(reader.ReadUvarintMax(maxNumber))
	a.received = readRangeSet(reader)
	for _, duration := range a.listDurations() {
		*duration = time.Duration(reader.ReadUvarintMax(maxTimeMs)) * time.Millisecond
	}
	a.otherDeviceCount = reader.ReadUvarintMax(maxNumber)
	for class := range a.committed {
		a.committed[class] = readRangeSet(reader)
	}
	if a.outboxEnd = reader.ReadUvarintMax(maxNumber); reader.Len() > 0 {
		a.outboxOffset, a.outboxData = reader.ReadUvarintMax(maxNumber), reader.ReadRest()
	}
	if len(a.outboxData) == 0 {
		a.otherCapacityKbps, a.outboxOffset = a.outboxOffset, 0
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse acknowledgement: %w", err)
	}
	return a, nil
}
