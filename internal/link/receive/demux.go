package receive

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
)

// The versions of the stored formats: a command in the Raft log, and the Demux snapshot.
const (
	commandVersion = 3
	stateVersion   = 3
	// ledgerVersion is the first version of the snapshot with the usage of links.
	ledgerVersion = 3
	// outboxVersion is the version of both in the first release, in which a session had a byte stream
	// in place of feeds, each report began with an offset in it, and blocks had another table. The stream and
	// the offset are skipped: only a gateway
	// of that release could continue such a session, and it is refused.
	outboxVersion = 1
)

// readStoredVersion reads the version of a command or a snapshot.
func readStoredVersion(reader *wire.Reader, format string, newest uint8) uint8 {
	version := reader.ReadUint8()
	if version < outboxVersion || version > newest {
		reader.Fail(fmt.Errorf("%s version %d is not supported: this build reads versions %d to %d",
			format, version, outboxVersion, newest))
	}
	return version
}

const (
	// maxSessionCount limits the gateway incarnations that a Demux remembers.
	maxSessionCount = 8
	// sessionExpiryMs exceeds the outages that a spool covers, so that none ends a session.
	sessionExpiryMs = 7 * 24 * 60 * 60 * 1000
	// sessionLiveMs is how long after its last block a gateway keeps its share of the link.
	sessionLiveMs = 3000
)

// Demux turns the committed commands of one site into in-order messages. It is part of the
// replicated state machine and is deterministic. For each log entry, call Apply for every command,
// pass the messages to the twin, call Reject and Send with its output, and then call EndEntry.
// One goroutine calls these methods; Receivers read only what has been published.
type Demux struct {
	// sessions is ordered by serial.
	sessions   []*demuxSession
	lastSerial uint32
	// timeMs is the cluster time of the last entry.
	timeMs   int64
	statuses []protocol.GatewayStatus
	ledger   usageLedger
	// refused holds the last identities whose commands named a dropped session. It is replaced, never
	// modified. Only acknowledgements use it and the next command renews it, so snapshots omit it.
	refused    []link.Identity
	view       atomic.Pointer[demuxView]
	findObject ObjectSource
	verify     protocol.FrameVerifier
}

// demuxView is the immutable state that Receivers acknowledge.
type demuxView struct {
	timeMs   int64
	sessions []*sessionView
	refused  []link.Identity
	ledger   usageLedger
}

type sessionView struct {
	identity     link.Identity
	heardMs      int64
	deviceCount  uint64
	capacityKbps uint64
	links        sessionLinks
	applied      [link.ClassCount]rangeset.Set
	refused      [link.ClassCount]rangeset.Set
	feeds        [link.FeedCount]feed
}

// NewDemux returns a Demux that knows no gateway.
func NewDemux() *Demux {
	d := &Demux{}
	d.Publish(0)
	return d
}

// ObjectSource returns the object with a name, which must be the same on every replica that has it and at
// most link.MaxObjectSize long. Receivers call it concurrently, at each Poll while it finds nothing.
type ObjectSource func(name string) (object []byte, found bool)

// SetObjectSource sets what gateways can download with send.Sender.FetchObject. Call it before any Receiver runs.
func (d *Demux) SetObjectSource(source ObjectSource) { d.findObject = source }

// SetFrameVerifier sets what Apply asks about a block's shared chunks. Without one, all such blocks are refused.
func (d *Demux) SetFrameVerifier(verify protocol.FrameVerifier) { d.verify = verify }

// Apply applies a command from Receiver.HandleDatagram at cluster time timeMs and appends the
// messages that are now in order to dst. Their payloads may alias command. Applying a command
// again has no effect. An error describes input that was skipped; the Demux stays usable.
func (d *Demux) Apply(dst []protocol.Message, timeMs int64, command []byte) ([]protocol.Message, error) {
	reader := wire.NewReader(command)
	version := readStoredVersion(reader, "link command", commandVersion)
	id := link.ReadIdentity(reader)
	parse := link.ParseBody
	if version == outboxVersion {
		parse = link.ParseVersion1Blocks
	}
	body, err := parse(reader.ReadRest())
	if err := cmp.Or(reader.Err(), err); err != nil {
		return dst, fmt.Errorf("apply link command: %w", err)
	}
	session := d.admitSession(id, timeMs)
	if session == nil {
		if !slices.Contains(d.refused, id) {
			d.refused = append(slices.Clip(d.refused[max(len(d.refused)+1-maxSessionCount, 0):]), id)
		}
		return dst, nil
	}
	session.heardMs, session.view = timeMs, nil
	delivery := delivery{demux: d, session: session, version: version, messages: dst}
	for _, item := range body.Blocks {
		delivery.applyBlock(item)
	}
	for _, frame := range body.OneWayFrames {
		// Without a Route, a rejection reaches no flow. The twin drops a repeated frame by its sequence number.
		delivery.messages = append(delivery.messages,
			protocol.Message{Segment: frame.Segment, Sequence: frame.Sequence, Payload: frame.Payload})
	}
	return delivery.messages, delivery.err
}

// DropSessions starts an epoch after a rollback. A gateway has released blocks that the rolled-back
// state lacks, so its flows would wait for them for ever, and its truncated chunk indexes would be
// expanded from the wrong base.
func (d *Demux) DropSessions() { d.sessions, d.statuses = nil, nil }

// admitSession returns the session that id names, which it creates for a new Sender. It returns
// nil if that session was dropped.
func (d *Demux) admitSession(id link.Identity, timeMs int64) *demuxSession {
	for _, session := range d.sessions {
		if session.identity.Incarnation != id.Incarnation {
			continue
		}
		if session.isBroken || id.SessionID != 0 && id != session.identity {
			return nil
		}
		return session
	}
	if id.SessionID != 0 {
		return nil
	}
	if len(d.sessions) == maxSessionCount {
		oldest := slices.MinFunc(d.sessions, func(a, b *demuxSession) int { return cmp.Compare(a.heardMs, b.heardMs) })
		d.sessions = slices.DeleteFunc(d.sessions, func(session *demuxSession) bool { return session == oldest })
	}
	d.lastSerial++
	session := newDemuxSession(link.Identity{Incarnation: id.Incarnation, SessionID: max(timeMs, 1)}, d.lastSerial)
	d.sessions = append(d.sessions, session)
	return session
}

// Reject tells the gateway that delivered message that the twin could not decode it. The flow
// delivers nothing more, and none of its unsaved payloads is reported as saved.
func (d *Demux) Reject(message protocol.Message) {
	for _, session := range d.sessions {
		if uint64(session.serial) != message.Route>>32 {
			continue
		}
		id := link.UnpackFlowID(uint64(uint32(message.Route)))
		if flow := session.flows[id]; flow != nil && flow.binding.Segment == message.Segment {
			session.rejectFlow(id, flow)
		}
	}
}

// Send makes reply, whose payload it keeps, the directive of its incarnation at every gateway that carries
// its control segment. It replaces the previous one, which may therefore never arrive.
func (d *Demux) Send(reply protocol.Reply) {
	if len(reply.Payload) == 0 {
		return
	}
	for _, session := range d.sessions {
		for _, handle := range session.controlHandles[reply.Device] {
			id := link.FlowID{Class: link.Control, Handle: handle}
			if flow := session.flows[id]; flow.binding.Segment.Incarnation == reply.Incarnation {
				session.addItem(link.Directives, id, flow, reply.Payload)
			}
		}
	}
}

// HasPartialUpload reports whether a gateway that is live at timeMs has delivered a part of a device's control message.
func (d *Demux) HasPartialUpload(timeMs int64) bool {
	for _, session := range d.sessions {
		if timeMs-session.heardMs > sessionLiveMs {
			continue
		}
		for _, flow := range session.flows {
			if flow.isCurrent && !flow.isRejected && len(flow.partial) > 0 {
				return true
			}
		}
	}
	return false
}

// TakeStatuses returns the gateway statuses that arrived since the last call.
func (d *Demux) TakeStatuses() []protocol.GatewayStatus {
	statuses := d.statuses
	d.statuses = nil
	return statuses
}

// Publish ends a log entry, and lets Receivers acknowledge it at once.
func (d *Demux) Publish(timeMs int64) { d.EndEntry(timeMs)() }

// EndEntry ends a log entry with cluster time timeMs, also one without commands. publish, which may run on any
// goroutine, lets Receivers acknowledge the blocks applied so far together with their rejections.
func (d *Demux) EndEntry(timeMs int64) (publish func()) {
	d.timeMs = timeMs
	d.sessions = slices.DeleteFunc(d.sessions, func(session *demuxSession) bool {
		return session.isBroken || timeMs-session.heardMs > sessionExpiryMs
	})
	view := &demuxView{
		timeMs: timeMs, refused: d.refused, ledger: d.ledger, sessions: make([]*sessionView, len(d.sessions)),
	}
	for index, session := range d.sessions {
		view.sessions[index] = session.getView()
	}
	return func() { d.view.Store(view) }
}

// AppendAcknowledgedState appends what Receivers will acknowledge of the last entry, for replicas to compare.
func (d *Demux) AppendAcknowledgedState(dst []byte) []byte {
	for _, session := range d.sessions {
		dst = session.identity.Append(dst)
		for class, applied := range session.applied {
			dst = link.AppendRangeSet(link.AppendRangeSet(dst, applied), session.refused[class])
		}
		for kind := range session.feeds {
			dst = wire.AppendUint64(dst, session.feeds[kind].lastSerial)
		}
	}
	return dst
}

// findSession returns the state of incarnation, which is empty if the Demux has none.
func (v *demuxView) findSession(incarnation uint64) *sessionView {
	for _, session := range v.sessions {
		if session.identity.Incarnation == incarnation {
			return session
		}
	}
	return &sessionView{identity: link.Identity{Incarnation: incarnation}}
}

// hasDropped reports whether the session that id names has ended. A replica that lags has not reached
// its creation and cannot tell by the time. Nor can one whose time is behind after a rollback.
func (v *demuxView) hasDropped(id link.Identity) bool {
	if id.SessionID == 0 || id == v.findSession(id.Incarnation).identity {
		return false
	}
	return v.timeMs > id.SessionID || slices.Contains(v.refused, id)
}

// sumOtherGateways returns the totals of the live gateways with devices, other than own. A capacity counts only
// if it is that of the link that own uses.
func (v *demuxView) sumOtherGateways(own *sessionView) (deviceCount, capacityKbps uint64) {
	for _, session := range v.sessions {
		if session != own && session.deviceCount > 0 && v.timeMs-session.heardMs <= sessionLiveMs {
			deviceCount += session.deviceCount
			if session.links.getActiveName() == own.links.getActiveName() {
				capacityKbps += session.capacityKbps
			}
		}
	}
	return deviceCount, min(capacityKbps, link.MaxNumber)
}
