package core

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
)

// peerDelay is Node.getDelay for a node whose reports arrive.
type peerDelay struct {
	name string
	delay
}

// nodeState is what a node reports about itself.
type nodeState struct {
	writeLatency time.Duration
	heardPeers   []peerDelay
	// supported holds the capabilities of the node's build, and active those of any of its replicas.
	supported, active capability.Set
	// placementVersion is that of its topology.Placement.
	placementVersion uint64
}

func (s nodeState) getDelay(name string) delay {
	if index := slices.IndexFunc(s.heardPeers, func(p peerDelay) bool { return p.name == name }); index >= 0 {
		return s.heardPeers[index].delay
	}
	return noAnswer
}

// nodeReport is the payload of an itemReports.
type nodeReport struct {
	nodeState
	// replicas holds the reports that have changed after baseVersion, as of version, or all if baseVersion is 0.
	version, baseVersion uint64
	replicas             []report
}

func (n nodeReport) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, n.version), n.baseVersion)
	dst = binary.AppendUvarint(n.active.Append(n.supported.Append(dst)), n.placementVersion)
	dst = binary.AppendUvarint(binary.AppendVarint(dst, int64(n.writeLatency)), uint64(len(n.heardPeers)))
	for _, p := range n.heardPeers {
		dst = binary.AppendVarint(binary.AppendVarint(wire.AppendString(dst, p.name), int64(p.current)), int64(p.peak))
	}
	for _, replica := range n.replicas {
		dst = replica.appendTo(dst)
	}
	return dst
}

func parseReports(payload []byte) (parsed nodeReport, err error) {
	reader := wire.NewReader(payload)
	parsed.version, parsed.baseVersion = reader.ReadUvarint(), reader.ReadUvarint()
	parsed.supported, parsed.active = capability.Read(reader), capability.Read(reader)
	parsed.placementVersion = reader.ReadUvarint()
	parsed.writeLatency = time.Duration(reader.ReadVarint())
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		parsed.heardPeers = append(parsed.heardPeers, peerDelay{
			reader.ReadString(), delay{time.Duration(reader.ReadVarint()), time.Duration(reader.ReadVarint())},
		})
	}
	for reader.Len() > 0 {
		parsed.replicas = append(parsed.replicas, readReport(reader))
	}
	return parsed, reader.Err()
}

// versionedReport is a replica's encoded report, which has not changed since version.
type versionedReport struct {
	data    []byte
	version uint64
}

// reportPublisher numbers the node's reports, so that a peer gets only those that it has not acknowledged.
type reportPublisher struct {
	version uint64
	// deletionVersion is the first version without the replica that was deleted last.
	deletionVersion uint64
	buffer          []byte
}

func (p *reportPublisher) updateReports(replicas []*replica) {
	p.version++
	for _, r := range replicas {
		if r.isAsleep() {
			continue
		}
		if p.buffer = r.getReport().appendTo(p.buffer[:0]); !bytes.Equal(p.buffer, r.published.data) {
			r.published = versionedReport{append(r.published.data[:0], p.buffer...), p.version}
		}
	}
}

// sendReports also sends the topology to the peers that may lack it.
func (n *Node) sendReports(peers ...*peer) {
	n.publisher.updateReports(n.replicas)
	own := nodeReport{nodeState: nodeState{writeLatency: n.getWriteLatency()}, version: n.publisher.version}
	own.supported, own.active = n.options.Capabilities.GetSet(), n.findActiveCapabilities()
	own.placementVersion = n.planned.Placement.Version
	for _, p := range n.peers {
		if n.isHeard(p) {
			own.heardPeers = append(own.heardPeers, peerDelay{p.name, n.getDelay(p)})
		}
	}
	for _, p := range peers {
		lacksPlacement := n.isHeard(p) && p.state.placementVersion < own.placementVersion
		if (p.generation < n.topology.Generation || lacksPlacement) && n.uptime >= p.nextTopology {
			p.nextTopology = n.uptime + topologyInterval
			n.send(p, item{kind: itemTopology, payload: appendTopology(nil, n.planned)})
		}
		if p.bootID == 0 {
			continue // it accepts nothing before this node has heard its challenge
		}
		if own.baseVersion = p.acknowledgedVersion; own.baseVersion < n.publisher.deletionVersion {
			own.baseVersion = 0
		}
		payload := own.appendTo(nil)
		for _, r := range n.replicas {
			if r.published.version > own.baseVersion {
				payload = append(payload, r.published.data...)
			}
		}
		n.send(p, item{kind: itemReports, payload: payload})
	}
}

func (n *Node) receiveReports(p *peer, payload []byte) error {
	parsed, err := parseReports(payload)
	if err != nil || parsed.version <= p.reportVersion || parsed.baseVersion > p.reportVersion {
		return err
	}
	if parsed.baseVersion == 0 {
		p.reports, p.reportIndexes = nil, make(map[string]int, len(parsed.replicas))
		n.placementVersion++
		n.wakeAll()
	}
	for _, received := range parsed.replicas {
		if r := n.findReplica(received.site); r != nil {
			r.wake()
		}
		if p.findReport(received.site).membership.Index != received.membership.Index {
			n.placementVersion++
		}
		if index, found := p.reportIndexes[received.site]; found {
			p.reports[index] = received
		} else {
			p.reportIndexes[received.site], p.reports = len(p.reports), append(p.reports, received)
		}
	}
	p.state, p.reportVersion, p.reportedAt, p.hasReported = parsed.nodeState, parsed.version, n.uptime, true
	p.isForeign, p.hasClosedConnection = n.isPeerForeign(p), false
	if n.stopIfTooOld(p); n.err != nil {
		return nil
	}
	for _, r := range n.replicas {
		if !r.isAsleep() {
			r.observeReport(p, p.findReport(r.site))
		}
	}
	return nil
}
