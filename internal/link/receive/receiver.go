// Package receive is shore's end of the link: a Receiver acknowledges one connection, and the
// replicated Demux restores the order of each flow. It performs no I/O and reads no clock.
package receive

import (
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
)

// The downlink budget: these keep two gateways' acknowledgements under 40 kbps.
const (
	// These carry readiness and cluster time over a connection without traffic, to a gateway with
	// devices and to one without.
	idleAckInterval    = 300 * time.Millisecond
	standbyAckInterval = time.Second
	// copyAckInterval replaces ackInterval while only copies of applied blocks arrive.
	copyAckInterval = 2 * link.AckInterval
	// urgentAckInterval limits the extra acknowledgements that report a loss or a change of role.
	urgentAckInterval = 200 * time.Millisecond
	// receiverIdleTimeout ends acknowledgements to a gateway that has gone silent.
	receiverIdleTimeout = 3 * time.Second
	// ackHistory is how many packet numbers an acknowledgement covers at most.
	ackHistory         = 256
	maxReceivedRanges  = 16
	maxCommittedRanges = 56
	// outboxInterval paces the outbox, and outboxTimeout sends its unconfirmed bytes again.
	outboxInterval = 40 * time.Millisecond
	outboxTimeout  = time.Second
	// smallOutboxSize is the most that is repeated in every acknowledgement until it is confirmed.
	smallOutboxSize = 32
)

// Receiver is a replica's end of one gateway connection. It is not replicated, and nothing is
// lost with it. The zero value is ready to use.
type Receiver struct {
	// identity is that of the long headers, from packet number identityStart on.
	identity      link.Identity
	identityStart uint64
	received      rangeset.Set
	// receiveTime belongs to the highest packet number; heardTime to the latest datagram.
	receiveTime, heardTime time.Duration
	hasHeard               bool

	// These describe the packets since the last acknowledgement.
	hasPacket, hasOriginal, hasGap bool
	ackTime, urgentAckTime         time.Duration
	ackedState                     link.ReplicaState

	// proposed is the block whose application is being timed, since proposeTime, if isTiming.
	proposed    link.Block
	proposeTime time.Duration
	isTiming    bool
	// applyDelay is how long the last timed block took.
	applyDelay time.Duration

	// The outbox is sent up to outboxOffset. outboxTime is when outboxStart, the confirmed
	// offset, last advanced or had nothing after it.
	outboxOffset, outboxStart uint64
	outboxTime                time.Duration
}

// HandleDatagram takes a packet from the gateway and returns the command to propose, or nil if
// demux has applied all of its blocks. The command does not alias packet.
func (r *Receiver) HandleDatagram(now time.Duration, packet []byte, demux *Demux) ([]byte, error) {
	// A malformed packet is answered too, so that a gateway of another version learns this one.
	r.hasHeard, r.heardTime = true, now
	if len(packet) > link.MaxPacketSize {
		return nil, fmt.Errorf("packet of %d bytes exceeds the limit of %d", len(packet), link.MaxPacketSize)
	}
	reader := wire.NewReader(packet)
	header := link.ReadPacketHeader(reader)
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("parse packet header: %w", err)
	}
	blocks, err := link.ParseBlocks(reader.ReadRest())
	if err != nil || !r.completeHeader(&header) {
		return nil, err
	}
	r.recordPacket(now, header.Number)
	session := demux.view.Load().findSession(header.Identity.Incarnation)
	var command []byte
	for _, item := range blocks {
		if session.applied[item.Class].Contains(item.Number) {
			continue
		}
		if command == nil {
			command = header.Identity.Append(append(make([]byte, 0, len(packet)+32), commandVersion))
		}
		command = append(command, item.Data...)
		if !r.isTiming {
			r.proposed, r.proposeTime, r.isTiming = link.Block{Class: item.Class, Number: item.Number}, now, true
		}
	}
	r.hasOriginal = r.hasOriginal || command != nil || len(blocks) == 0
	return command, nil
}

// completeHeader fills in what a short header leaves out. It reports whether the packet belongs
// to the Sender's current incarnation.
func (r *Receiver) completeHeader(header *link.PacketHeader) bool {
	end := r.received.GetEnd()
	if !header.IsLong {
		header.Number = link.ExpandNumber(header.Number, link.ShortNumberWidth, end-min(end, 1<<(link.ShortNumberWidth-1)))
		header.Identity = r.identity
		return r.identity.SessionID != 0 && header.Number >= r.identityStart
	}
	if header.Number >= end && header.Identity != r.identity {
		if header.Identity.Incarnation != r.identity.Incarnation {
			r.outboxOffset, r.outboxStart = 0, 0
		}
		r.identity, r.identityStart = header.Identity, header.Number
	}
	return header.Identity.Incarnation == r.identity.Incarnation
}

func (r *Receiver) recordPacket(now time.Duration, number uint64) {
	if end := r.received.GetEnd(); number >= end {
		r.receiveTime, r.hasGap = now, r.hasGap || number > end
	}
	r.hasPacket = r.received.AddIndex(number) || r.hasPacket
	for len(r.received) > maxReceivedRanges || r.received[0].End+ackHistory < r.received.GetEnd() {
		r.received = r.received[1:]
	}
}

// Poll returns the acknowledgement that is due, or nil.
func (r *Receiver) Poll(now time.Duration, demux *Demux, state link.ReplicaState) []byte {
	if !r.hasHeard || now-r.heardTime > receiverIdleTimeout {
		return nil
	}
	view := demux.view.Load()
	session := view.findSession(r.identity.Incarnation)
	r.updateOutbox(now, session)
	r.updateApplyDelay(now, session)
	if !r.takeAckTurn(now, session, state) {
		return nil
	}
	r.hasPacket, r.hasOriginal, r.hasGap, r.ackTime, r.ackedState = false, false, false, now, state
	message := link.Ack{
		Replica: state, Identity: session.identity, AcceptsShortHeader: r.identity.SessionID != 0,
		IsForgotten: view.hasDropped(r.identity),
		Received:    r.received, ReceiveTime: r.receiveTime, AckDelay: now - r.receiveTime, ApplyDelay: r.applyDelay,
		OutboxEnd: session.getOutboxEnd(),
	}
	message.OtherDeviceCount, message.OtherCapacityKbps = view.sumOtherGateways(r.identity.Incarnation)
	for class, set := range session.applied {
		message.Committed[class] = set[:min(len(set), maxCommittedRanges)]
	}
	return r.encodeWithOutbox(&message, session)
}

// updateApplyDelay times one block after another. It gives up on one whose proposal was dropped.
func (r *Receiver) updateApplyDelay(now time.Duration, session *sessionView) {
	if !r.isTiming {
		return
	}
	elapsed := now - r.proposeTime
	r.isTiming = !session.applied[r.proposed.Class].Contains(r.proposed.Number) && elapsed < link.CommitTimeout
	if !r.isTiming || elapsed > r.applyDelay {
		r.applyDelay = elapsed
	}
}

func (v *sessionView) getOutboxEnd() uint64 { return v.outboxStart + uint64(len(v.outbox)) }

// updateOutbox rewinds outboxOffset to the confirmed offset once that has stalled.
func (r *Receiver) updateOutbox(now time.Duration, session *sessionView) {
	if session.outboxStart != r.outboxStart || r.outboxOffset == session.outboxStart {
		r.outboxStart, r.outboxTime = session.outboxStart, now
	}
	if r.heardTime-r.outboxTime > outboxTimeout {
		r.outboxOffset = session.outboxStart
	}
	r.outboxOffset = min(max(r.outboxOffset, session.outboxStart), session.getOutboxEnd())
}

func (r *Receiver) takeAckTurn(now time.Duration, session *sessionView, state link.ReplicaState) bool {
	interval := standbyAckInterval
	switch {
	case r.outboxOffset < session.getOutboxEnd():
		interval = outboxInterval
	case r.hasOriginal:
		interval = link.AckInterval
	case r.hasPacket:
		interval = copyAckInterval
	case session.deviceCount > 0:
		interval = idleAckInterval
	}
	if now-r.ackTime >= interval {
		return true
	}
	isUrgent := r.hasGap && r.hasOriginal || state.Ready != r.ackedState.Ready || state.Leader != r.ackedState.Leader
	if isUrgent && now-r.urgentAckTime >= urgentAckInterval {
		r.urgentAckTime = now
		return true
	}
	return false
}

// encodeWithOutbox encodes message with as much of the unsent outbox as fits.
func (r *Receiver) encodeWithOutbox(message *link.Ack, session *sessionView) []byte {
	const maxOffsetSize = 10
	data := message.Append(nil)
	if len(session.outbox) <= smallOutboxSize {
		r.outboxOffset = session.outboxStart
	}
	unsent := session.outbox[r.outboxOffset-session.outboxStart:]
	if len(unsent) == 0 {
		return data
	}
	message.OutboxOffset, message.OutboxData = r.outboxOffset, unsent[:min(len(unsent), max(link.MaxPacketSize-maxOffsetSize-len(data), 0))]
	r.outboxOffset += uint64(len(message.OutboxData))
	return message.Append(data[:0])
}
