package core

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/clustertime"
)

// envelopeBytes is the size at which an envelope ends and the next one begins.
const envelopeBytes = 1 << 20

// peer is the session with another node. An envelope counts only if it echoes challenge, which is
// drawn anew whenever either process restarts or the connection ends. So every accepted report was
// made after this process started, and no message of a peer's previous process follows one of its
// current process.
type peer struct {
	name            string
	key             uint64
	bootID          uint64
	challenge, echo uint64
	generation      uint64
	// processCount counts the changes of bootID, from a random start. ownProcessCount is the peer's for this node.
	processCount, ownProcessCount uint64
	// reports describes all replicas on the peer, as of the uptime reportedAt.
	reports []report
	state   nodeState
	// reportVersion is that of reports, or 0. acknowledgedVersion is the peer's reportVersion for this node.
	reportVersion, acknowledgedVersion uint64
	path                               path
	// heardAt is the uptime of the last envelope of the session.
	heardAt   time.Duration
	condition peerCondition
	slowness  slowness
	// reportIndexes maps a site to its index in reports.
	reportIndexes map[string]int
	hasReported   bool
	isForeign     bool
	reportedAt    time.Duration
	nextTopology  time.Duration
	outbox        []byte
	// hasClosedConnection means that the connection ended while the peer was heard, as when its process ends.
	hasClosedConnection bool
	// statePartAt is the uptime of the last itemStatePart.
	statePartAt time.Duration
}

func (n *Node) findPeer(name string) *peer {
	for _, p := range n.peers {
		if p.name == name {
			return p
		}
	}
	return nil
}

func (n *Node) findMemberPeer(member uint64) *peer {
	for _, p := range n.peers {
		if p.key == getMemberNodeKey(member) {
			return p
		}
	}
	return nil
}

func (n *Node) newEnvelope(p *peer) []byte {
	h := header{
		bootID: n.bootID, challenge: p.challenge, echo: p.echo, generation: n.topology.Generation,
		processCount: p.processCount, reading: n.clock.GetReading(n.now, p.name),
		reportVersion: p.reportVersion, stamp: p.path.newStamp(n.getRunningTime()),
	}
	return h.appendTo(make([]byte, 0, 256))
}

// send adds i to the envelope that the next Flush returns for p, which may be nil.
func (n *Node) send(p *peer, i item) {
	switch {
	case p == nil:
		return
	case i.kind == itemChunk || i.kind == itemStatePart:
		n.sealed = append(n.sealed, Message{To: p.name, Data: i.appendTo(n.newEnvelope(p)), Bulk: true})
		return
	}
	n.openEnvelope(p)
	p.outbox = i.appendTo(p.outbox)
	if len(p.outbox) >= envelopeBytes {
		n.sealEnvelope(p)
	}
}

func (n *Node) openEnvelope(p *peer) {
	if p.outbox == nil {
		p.outbox = n.newEnvelope(p)
	}
}

func (n *Node) sealEnvelope(p *peer) {
	if p.outbox != nil {
		n.sealed, p.outbox = append(n.sealed, Message{To: p.name, Data: p.outbox}), nil
	}
}

// Receive handles an envelope from the authenticated node called from, and retains data.
// An error means that the envelope is malformed; the node continues.
func (n *Node) Receive(now time.Duration, from string, data []byte) error {
	h, items, err := parseEnvelope(data)
	if err != nil || n.err != nil {
		return err
	}
	n.now = now
	for _, i := range items {
		// A topology needs no session: it may be what introduces the sender.
		if i.kind == itemTopology {
			err = errors.Join(err, n.receiveTopology(i.payload))
		}
	}
	p := n.findPeer(from)
	if p == nil || !n.acceptHeader(p, h) {
		return err
	}
	p.ownProcessCount, p.acknowledgedVersion = h.processCount, h.reportVersion
	p.heardAt = n.uptime
	p.path.measureRoundTrip(n.getRunningTime(), h.stamp)
	isObserved := n.observeClock(p, h.reading)
	for _, i := range items {
		if itemErr := n.receiveItem(p, i); itemErr != nil {
			return fmt.Errorf("item of kind %d: %w", i.kind, itemErr)
		}
	}
	if !isObserved {
		n.observeClock(p, h.reading) // the envelope can hold the session's first reports
	}
	return err
}

// observeClock takes p's reading, and returns true, if p's reports show that it belongs to this deployment.
func (n *Node) observeClock(p *peer, reading clustertime.Stamp) bool {
	if !p.hasReported || p.isForeign {
		return false
	}
	n.clock.Observe(n.now, p.name, reading)
	return true
}

// isPeerForeign reports whether p shares no site's origin with this node, and has a site of another origin than this
// node or a third one.
func (n *Node) isPeerForeign(p *peer) (isForeign bool) {
	for _, reported := range p.reports {
		if !reported.has(flagHasCommitted) {
			continue
		}
		if r := n.findReplica(reported.site); r != nil && r.hasData() {
			if !r.lineage.isForeign(reported) {
				return false
			}
			isForeign = true
		}
		isForeign = isForeign || slices.ContainsFunc(n.peers, func(third *peer) bool {
			other := third.findReport(reported.site)
			return n.uptime-third.reportedAt <= reportLifetime && other.has(flagHasCommitted) &&
				other.lineage.Origin != reported.lineage.Origin
		})
	}
	return isForeign
}

func (n *Node) receiveTopology(payload []byte) error {
	received, err := parseTopology(payload)
	if err == nil {
		n.mergeTopology(received)
	}
	return err
}

// acceptHeader updates p's session and reports whether the envelope belongs to it.
func (n *Node) acceptHeader(p *peer, h header) bool {
	restarted := h.bootID != p.bootID
	if restarted {
		p.bootID, p.nextTopology, p.slowness = h.bootID, 0, slowness{}
		p.processCount++
		n.clock.RemovePeer(p.name)
		n.endSession(p)
	}
	p.generation = h.generation
	isNewSession := restarted || h.challenge != p.echo
	p.path.recordStamp(n.getRunningTime(), h.stamp, isNewSession)
	if isNewSession {
		p.echo, p.acknowledgedVersion = h.challenge, 0
		n.sealEnvelope(p)
		n.sendReports(p)
	}
	return h.echo == p.challenge
}

func (n *Node) receiveItem(p *peer, i item) error {
	if i.kind == itemReports {
		return n.receiveReports(p, i.payload)
	}
	r := n.findReplica(i.site)
	if r == nil || r.err != nil || !r.exclusion.admitsItem(p, i.kind) || !r.lineage.accept(i.lineage) {
		return nil
	}
	r.markDirty()
	switch i.kind {
	case itemRaft:
		return r.raft.receiveMessage(p, i.payload)
	case itemForward:
		return r.batcher.receiveForward(i.payload)
	case itemDigests:
		return r.verifier.receiveDigests(p, i.payload)
	case itemChunk:
		return r.receiver.receiveChunk(p, i.payload)
	case itemStateRequest:
		return n.stateSender.receiveRequest(r, p, i.payload)
	case itemStatePart, itemStateRefusal:
		return r.fastForward.receivePart(p, i.kind, i.payload)
	default:
		return r.sender.receiveAck(i.payload)
	}
}

func (r *replica) observeReport(p *peer, received report) {
	r.lineage.discardIfSuperseded(received)
	r.lineage.recordMove(p, received)
	r.exclusion.receiveReport(p, received)
	r.recovery.receiveAnswer(p, received)
	r.verifier.receiveReport(p, received)
}

// LoseConnection reports that the connection to the node called name has ended. If that node is
// a leader, the election starts without waiting for a timeout.
func (n *Node) LoseConnection(now time.Duration, name string) {
	if p := n.findPeer(name); p != nil && n.err == nil {
		n.now, p.hasClosedConnection = now, p.hasClosedConnection || n.isHeard(p)
		n.endSession(p)
	}
}

// endSession draws a new challenge, so that a dead leader's last messages cannot cancel the election.
func (n *Node) endSession(p *peer) {
	p.challenge = n.random.Uint64()
	p.reports, p.reportIndexes, p.hasReported = nil, nil, false
	p.reportVersion, p.path.isMeasured = 0, false
	n.placementVersion++
	n.wakeAll()
	for _, r := range n.replicas {
		if getMemberNodeKey(r.raft.leader) == p.key {
			r.election.handleLeaderLoss()
		}
	}
}
