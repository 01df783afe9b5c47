package core

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// A stored topology can have an earlier version.
const topologyVersion, versionWithoutZones, versionWithoutRemovedSites = 3, 2, 1

// sitePlacement is one site's part of the topology. The zero value is that of a site that it lacks.
type sitePlacement struct {
	replicas  []string
	isPlanned bool
}

// A member ID is 31 bits that identify the node, then 32 random bits. A Raft configuration is
// thereby enough to route messages, and a node that lost its promises never reuses an ID.
func getNodeKey(name string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(name)) >> 1) }

func getMemberNodeKey(member uint64) uint64 { return member >> 32 }

func isMemberOn(member uint64, name string) bool { return getMemberNodeKey(member) == getNodeKey(name) }

func newMemberID(name string, random uint32) uint64 {
	return getNodeKey(name)<<32 | uint64(max(random, 1))
}

// getNodeName returns the node of member, or a placeholder if that node has left the topology.
func (n *Node) getNodeName(member uint64) string {
	if isMemberOn(member, n.options.Name) {
		return n.options.Name
	}
	if p := n.findMemberPeer(member); p != nil {
		return p.name
	}
	return fmt.Sprintf("removed-%08x", getMemberNodeKey(member))
}

// GetTopology returns the newest plan seen, as the newest placement resolves it. The caller must not modify it.
func (n *Node) GetTopology() topology.Topology { return n.topology }

// GetNewestGeneration returns the highest generation of this node's topology and its peers'. Every envelope states the
// sender's, so it is known before the topology itself arrives.
func (n *Node) GetNewestGeneration() uint64 {
	generation := n.topology.Generation
	for _, p := range n.peers {
		generation = max(generation, p.generation)
	}
	return generation
}

// IsCutOff reports whether a committed revision can be unknown to this node and to each peer that it hears.
func (n *Node) IsCutOff() bool {
	heardCount := 0
	for _, node := range n.topology.Nodes {
		report, isRecent := n.findNodeReport(node.Name, topology.CatalogName)
		if report.has(flagReady) {
			return false
		} else if isRecent {
			heardCount++
		}
	}
	return 2*heardCount <= len(n.topology.Nodes)
}

// hasNewerTopology reports whether p has a newer plan or a newer placement than this node.
func (n *Node) hasNewerTopology(p *peer) bool {
	return p.generation > n.topology.Generation || p.state.placementVersion > n.planned.Placement.Version
}

// GetServingTopology returns the topology with each planned site's replicas followed by the other nodes that are still
// its voters. Those serve the site until the planned ones have copied it.
func (n *Node) GetServingTopology() topology.Topology {
	result := n.topology
	result.Sites = slices.Clone(result.Sites)
	for index := range result.Sites {
		site := &result.Sites[index]
		for _, voter := range n.findNewestMembership(site.Name).GetAllVoters() {
			name := n.getNodeName(voter)
			if _, isListed := result.FindNode(name); isListed && !slices.Contains(site.Replicas, name) {
				site.Replicas = append(slices.Clip(site.Replicas), name)
			}
		}
	}
	return result
}

// findNewestMembership returns the newest membership of site on this node or in a peer's report.
func (n *Node) findNewestMembership(site string) (newest storage.Membership) {
	if r := n.findReplica(site); r != nil {
		newest = r.getMembership()
	}
	for _, p := range n.peers {
		if membership := p.findReport(site).membership; membership.Index > newest.Index {
			newest = membership
		}
	}
	return newest
}

// SetTopology adopts next if its generation is higher than the current one, and spreads it
// to the peers. A lower generation is ignored, because a peer may have supplied a newer one.
func (n *Node) SetTopology(next topology.Topology) error {
	if err := validateTopology(next); err != nil {
		return err
	}
	next = next.WithoutCatalog()
	next.Placement = n.planned.Placement
	isChanged := !bytes.Equal(appendTopology(nil, next), appendTopology(nil, n.planned))
	if next.Generation == n.topology.Generation && isChanged {
		return fmt.Errorf("the topology has changed, so its generation must be above %d", n.topology.Generation)
	}
	if next.Generation > n.topology.Generation {
		n.adoptTopology(next)
	}
	return nil
}

// SetPlacement adopts a placement that the catalog has committed if its version is higher, and spreads it to the peers.
func (n *Node) SetPlacement(placement topology.Placement) {
	n.mergeTopology(topology.Topology{Placement: placement})
}

// mergeTopology adopts whichever of the plan and the placement of other is newer.
func (n *Node) mergeTopology(other topology.Topology) {
	if next, isChanged := selectNewer(n.planned, other); isChanged {
		n.adoptTopology(next)
	}
}

func selectNewer(own, other topology.Topology) (newer topology.Topology, isChanged bool) {
	newer, placement := own, own.Placement
	if other.Generation > own.Generation {
		newer, isChanged = other, true
	}
	if other.Placement.Version > own.Placement.Version {
		placement, isChanged = other.Placement, true
	}
	newer.Placement = placement
	return newer, isChanged
}

// adoptTopology keeps the peers that next omits: they may be needed to move their replicas.
func (n *Node) adoptTopology(next topology.Topology) {
	// A move wakes only its own site.
	if next.Generation != n.planned.Generation {
		n.wakeAll()
	}
	n.planned = next.WithoutCatalog()
	if next = n.planned.Resolve(); n.options.HasCatalog {
		next = next.WithCatalog()
	}
	n.topology = next
	n.clock.SetNodeCount(len(next.Nodes))
	n.disk.SetTopology(appendTopology(nil, n.planned))
	n.options.Logger.Info("topology adopted", "generation", next.Generation, "placement", next.Placement.Version)
	for _, node := range next.Nodes {
		if node.Name != n.options.Name && n.findPeer(node.Name) == nil {
			added := &peer{name: node.Name, key: getNodeKey(node.Name), challenge: n.random.Uint64()}
			added.processCount = added.challenge
			n.peers = append(n.peers, added)
		}
	}
	n.placementVersion++
	n.placements = map[string]sitePlacement{}
	for index, site := range next.ListStoredSites() {
		n.placements[site.Name] = sitePlacement{replicas: site.Replicas, isPlanned: index < len(next.Sites)}
	}
	for _, r := range n.replicas {
		if !slices.Equal(r.placement.replicas, n.placements[r.site].replicas) {
			r.wake()
		}
		r.placement = n.placements[r.site]
		r.membership.resetCache()
	}
	for _, site := range next.ListStoredSites() {
		if slices.Contains(site.Replicas, n.options.Name) && n.findReplica(site.Name) == nil {
			n.addReplica(n.createLog(site.Name))
		}
	}
}

// chooseTopology takes the stored plan only if its generation is higher, and the stored placement always.
func chooseTopology(configured topology.Topology, encoded []byte) (topology.Topology, error) {
	if err := validateTopology(configured); err != nil || encoded == nil {
		return configured, err
	}
	stored, err := parseTopology(encoded)
	chosen, _ := selectNewer(configured, stored)
	return chosen, err
}

func validateTopology(value topology.Topology) error {
	names := map[uint64]string{}
	for _, node := range value.Nodes {
		key := getNodeKey(node.Name)
		if other, found := names[key]; found && other != node.Name {
			return fmt.Errorf("the node names %q and %q have the same hash; rename one", other, node.Name)
		}
		names[key] = node.Name
	}
	return value.Validate()
}

func appendTopology(dst []byte, value topology.Topology) []byte {
	dst = binary.AppendUvarint(append(dst, topologyVersion), value.Generation)
	dst = binary.AppendUvarint(dst, uint64(len(value.Nodes)))
	for _, node := range value.Nodes {
		for _, text := range []string{node.Name, node.PeerAddress, node.LinkAddress, node.APIAddress, node.Zone} {
			dst = wire.AppendString(dst, text)
		}
		dst = wire.AppendBool(dst, node.IsDraining)
	}
	dst = wire.AppendBool(appendSites(appendSites(dst, value.Sites), value.RemovedSites), value.HoldsCapabilities)
	dst = binary.AppendVarint(dst, int64(value.Controller.MaxMoves))
	dst = binary.AppendVarint(dst, int64(value.Controller.ReplaceAfter))
	return appendSites(binary.AppendUvarint(dst, value.Placement.Version), value.Placement.Sites)
}

func appendSites(dst []byte, sites []topology.Site) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(sites)))
	for _, site := range sites {
		dst = binary.AppendUvarint(wire.AppendString(dst, site.Name), uint64(len(site.Replicas)))
		for _, name := range site.Replicas {
			dst = wire.AppendString(dst, name)
		}
	}
	return dst
}

func parseTopology(data []byte) (topology.Topology, error) {
	reader := wire.NewReader(data)
	hasRemovedSites := !bytes.HasPrefix(data, []byte{versionWithoutRemovedSites})
	hasZones := hasRemovedSites && !bytes.HasPrefix(data, []byte{versionWithoutZones})
	if hasZones {
		reader.ExpectVersion("topology", topologyVersion)
	} else {
		reader.ReadUint8()
	}
	value := topology.Topology{Generation: reader.ReadUvarint()}
	for range reader.ReadCount() {
		node := topology.Node{
			Name: reader.ReadString(), PeerAddress: reader.ReadString(),
			LinkAddress: reader.ReadString(), APIAddress: reader.ReadString(),
		}
		if hasZones {
			node.Zone, node.IsDraining = reader.ReadString(), reader.ReadBool()
		}
		value.Nodes = append(value.Nodes, node)
	}
	value.Sites = readSites(reader)
	if hasRemovedSites {
		value.RemovedSites = readSites(reader)
	}
	if hasZones {
		value.HoldsCapabilities = reader.ReadBool()
		value.Controller = topology.ControllerOptions{
			MaxMoves: int(reader.ReadVarint()), ReplaceAfter: time.Duration(reader.ReadVarint()),
		}
		value.Placement = topology.Placement{Version: reader.ReadUvarint(), Sites: readSites(reader)}
	}
	if err := reader.Finish(); err != nil {
		return value, fmt.Errorf("topology: %w", err)
	}
	return value, validateTopology(value)
}

func readSites(reader *wire.Reader) (sites []topology.Site) {
	for range reader.ReadCount() {
		site := topology.Site{Name: reader.ReadString()}
		for range reader.ReadCount() {
			site.Replicas = append(site.Replicas, reader.ReadString())
		}
		sites = append(sites, site)
	}
	return sites
}
