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
	// copyAckInterval replaces link.AckInterval while only copies of applied blocks arrive.
	copyAckInterval = 2 * link.AckInterval
	// urgentAckInterval limits the extra acknowledgements that report a loss or a change of role.
	urgentAckInterval = 200 * time.Millisecond
	// usageInterval is the time between acknowledgements with link.Ack.Usage.
	usageInterval = time.Second
	// ackHistory is how many packet numbers an acknowledgement covers at most.
	ackHistory        = 256
	maxReceivedRanges = 16
	// relaxedAckHistory replaces ackHistory on a connection with few packets.
	relaxedAckHistory = 32
	// lossWindow is how many packet numbers countPackets considers.
	lossWindow = 24
	// verificationMargin is by how many the received packets of a new connection must outnumber the missing ones. With
	// 80% loss, one connection in 256 gets there.
	verificationMargin = 5
)

// Transmit sends datagram, which it may keep, to the gateway.
type Transmit func(datagram []byte)

// Receiver is a replica's end of one gateway connection. It is not replicated, and nothing is
// lost with it. The zero value is ready to use.
type Receiver struct {
	// identity is that of the long headers, from packet number identityStart on.
	identity      link.Identity
	identityStart uint64
	received      rangeset.Set
	// firstNumber is that of the connection's first packet. Numbers continue from an earlier connection.
	firstNumber uint64
	// receiveTime belongs to the highest packet number; heardTime to the latest datagram.
	receiveTime, heardTime time.Duration
	hasHeard               bool
	// These are the flags of the highest packet.
	isStalled, isUnanswered bool
	ackMode                 link.AckMode

	// These describe the packets since the last acknowledgement.
	hasPacket, hasOriginal, hasGap    bool
	ackTime, urgentAckTime, usageTime time.Duration
	ackedState                        link.ReplicaState

	applyTimer applyTimer
	joiner     sliceJoiner
	parity     parityDecoder
	downloads  downloadServer
}

// HandleDatagram takes a packet from the gateway and returns the command to propose, or nil if
// demux has applied all of its blocks. The command does not alias packet.
func (r *Receiver) HandleDatagram(now time.Duration, packet []byte, demux *Demux) ([]byte, error) {
	// A malformed packet is answered too, so that a gateway of another version learns this one.
	r.hasHeard, r.heardTime = true, now
	reader := wire.NewReader(packet)
	header := link.ReadPacketHeader(reader)
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("parse packet header: %w", err)
	}
	if len(packet) > link.MaxPacketSize {
		return nil, fmt.Errorf("packet of %d bytes exceeds the limit of %d", len(packet), link.MaxPacketSize)
	}
	body, err := link.ParseBody(reader.ReadRest())
	if err != nil || !r.completeHeader(&header) {
		return nil, err
	}
	r.recordPacket(now, header)
	for _, request := range body.Requests {
		r.downloads.handleRequest(request)
	}
	session := demux.view.Load().findSession(header.Identity.Incarnation)
	if err := r.joinSlices(&body, session); err != nil {
		return nil, err
	}
	r.parity.restoreBlock(&body)
	var command []byte
	for _, item := range body.Blocks {
		if session.applied[item.Class].Contains(item.Number) {
			continue
		}
		if command == nil {
			command = startCommand(header.Identity, len(packet))
		}
		command = append(command, item.Data...)
		// A block with shared chunks can wait for the link, which is no delay of the replicas.
		if item.Sharing == nil {
			r.applyTimer.startIfIdle(now, item.Class, item.Number)
		}
	}
	for _, frame := range body.OneWayFrames {
		if command == nil {
			command = startCommand(header.Identity, len(packet))
		}
		command = frame.Append(command)
	}
	r.hasOriginal = r.hasOriginal || command != nil || len(body.Blocks) == 0
	return command, nil
}

func startCommand(id link.Identity, packetSize int) []byte {
	return id.Append(append(make([]byte, 0, packetSize+32), commandVersion))
}

// joinSlices adds the blocks that the slices of body complete to its blocks.
func (r *Receiver) joinSlices(body *link.Body, session *sessionView) error {
	for _, slice := range body.Slices {
		if session.applied[slice.Class].Contains(slice.Number) {
			continue
		}
		joined, err := link.ParseBody(r.joiner.addSlice(slice))
		if err != nil {
			return err
		}
		body.Blocks = append(body.Blocks, joined.Blocks...)
	}
	return nil
}

// completeHeader fills in what a short header leaves out. It reports whether the packet belongs
// to the Sender's current incarnation.
func (r *Receiver) completeHeader(header *link.PacketHeader) bool {
	end := r.received.GetEnd()
	if !header.IsLong {
		lowest := end - min(end, 1<<(link.ShortNumberWidth-1))
		header.Number, header.Identity = link.ExpandNumber(header.Number, link.ShortNumberWidth, lowest), r.identity
		return r.identity.SessionID != 0 && header.Number >= r.identityStart
	}
	if header.Number >= end && header.Identity != r.identity {
		if header.Identity.Incarnation != r.identity.Incarnation {
			r.joiner, r.parity, r.downloads = nil, nil, downloadServer{}
		}
		r.identity, r.identityStart = header.Identity, header.Number
	}
	return header.Identity.Incarnation == r.identity.Incarnation
}

func (r *Receiver) recordPacket(now time.Duration, header link.PacketHeader) {
	if len(r.received) == 0 {
		r.firstNumber = header.Number
	}
	if end := r.received.GetEnd(); header.Number >= end {
		r.receiveTime, r.isStalled, r.isUnanswered = now, header.IsStalled, header.IsUnanswered
		r.ackMode = header.AckMode
		r.hasGap = r.hasGap || header.Number > end
	}
	r.hasPacket = r.received.AddIndex(header.Number) || r.hasPacket
	for len(r.received) > maxReceivedRanges || r.received[0].End+ackHistory < r.received.GetEnd() {
		r.received = r.received[1:]
	}
}

func (r *Receiver) isGatewayHeard(now time.Duration) bool {
	return r.hasHeard && now-r.heardTime <= r.ackMode.GetIdleTimeout()
}

// IsStalled reports whether the gateway is heard and says that nothing is being saved.
func (r *Receiver) IsStalled(now time.Duration) bool { return r.isStalled && r.isGatewayHeard(now) }

// IsConnected reports whether datagrams pass in both directions, and at most half of the newest are missing. A path
// that only some probes pass, or a standby link, cannot take over a site's data.
func (r *Receiver) IsConnected(now time.Duration) bool {
	receivedCount, missingCount := r.countPackets()
	return receivedCount > 0 && receivedCount >= missingCount && now-r.receiveTime <= r.ackMode.GetIdleTimeout() &&
		!r.isUnanswered && r.ackMode != link.AckSecondary
}

// IsVerified reports whether IsConnected rests on enough packets. The first packet of a connection says nothing of its
// loss, and a lossy path is dialled again and again.
func (r *Receiver) IsVerified() bool {
	receivedCount, missingCount := r.countPackets()
	return receivedCount+missingCount == lossWindow || receivedCount >= missingCount+verificationMargin
}

// countPackets covers the connection's newest packet numbers, at most lossWindow.
func (r *Receiver) countPackets() (receivedCount, missingCount uint64) {
	end := r.received.GetEnd()
	start := max(end-min(end, lossWindow), r.firstNumber)
	for _, numbers := range r.received {
		receivedCount += max(numbers.End, start) - max(numbers.Start, start)
	}
	return receivedCount, end - start - receivedCount
}

// HasDevices reports whether any device sends through the gateway.
func (r *Receiver) HasDevices(demux *Demux) bool {
	return demux.view.Load().findSession(r.identity.Incarnation).deviceCount > 0
}

// Poll sends the acknowledgement and the download parts that are due. Call it every link.PollInterval.
func (r *Receiver) Poll(now time.Duration, demux *Demux, state link.ReplicaState, transmit Transmit) {
	if !r.isGatewayHeard(now) {
		return
	}
	view := demux.view.Load()
	session := view.findSession(r.identity.Incarnation)
	r.applyTimer.update(now, session)
	isDue := now-r.ackTime >= r.getAckInterval(session) && (r.hasPacket || r.ackMode == link.AckPrompt)
	if !isDue && r.hasUrgentNews(state) && now-r.urgentAckTime >= urgentAckInterval {
		isDue, r.urgentAckTime = true, now
	}
	if isDue {
		transmit(r.buildAck(now, view, state))
		r.ackTime, r.ackedState = now, state
		r.hasPacket, r.hasOriginal = false, false
		r.hasGap = false
	}
	r.downloads.sendParts(now, demux, session, transmit)
}

func (r *Receiver) getAckInterval(session *sessionView) time.Duration {
	switch {
	case r.ackMode != link.AckPrompt:
		return r.ackMode.GetInterval()
	case r.hasOriginal:
		return link.AckInterval
	case r.hasPacket:
		return copyAckInterval
	case session.deviceCount > 0:
		return idleAckInterval
	}
	return standbyAckInterval
}

func (r *Receiver) hasUrgentNews(state link.ReplicaState) bool {
	hasNewRole := state.Ready != r.ackedState.Ready || state.Leader != r.ackedState.Leader
	return r.hasGap && r.hasOriginal || hasNewRole && r.ackMode != link.AckSecondary
}

func (r *Receiver) buildAck(now time.Duration, view *demuxView, state link.ReplicaState) []byte {
	session := view.findSession(r.identity.Incarnation)
	message := link.Ack{
		Replica:            state,
		Identity:           session.identity,
		AcceptsShortHeader: r.identity.SessionID != 0,
		IsSessionDropped:   view.hasDropped(r.identity),
		Committed:          session.applied,
		Refused:            session.refused,
		Received:           r.received,
		ReceiveTime:        r.receiveTime,
		AckDelay:           now - r.receiveTime,
		ApplyDelay:         r.applyTimer.delay,
	}
	message.OmitsIdentity = r.identity.SessionID != 0 && session.identity == r.identity
	for r.ackMode >= link.AckRelaxed && message.Received[0].End+relaxedAckHistory < r.received.GetEnd() {
		message.Received = message.Received[1:]
	}
	message.OtherDeviceCount, message.OtherCapacityKbps = view.sumOtherGateways(session)
	if len(session.links) == 0 || now-r.usageTime >= usageInterval {
		message.Usage, r.usageTime = view.ledger.listBudgetUsage(session.links), now
	}
	for kind := range session.feeds {
		message.FeedSerials[kind] = session.feeds[kind].lastSerial
	}
	return message.Encode()
}
