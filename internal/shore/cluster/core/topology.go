package core

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
)

const topologyVersion = 1

// A member ID is 31 bits that identify the node, then 32 random bits. A Raft configuration is
// thereby enough to route messages, and a node that lost its promises never reuses an ID.
func getNodeKey(name string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(name)) >> 1) }

func isMemberOn(member uint64, name string) bool { return member>>32 == getNodeKey(name) }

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
	return fmt.Sprintf("removed-%08x", member>>32)
}

// GetTopology returns the topology with the highest generation seen. The caller must not modify it.
func (n *Node) GetTopology() config.Topology { return n.topology }

// SetTopology adopts topology if its generation is higher than the current one, and spreads it
// to the peers. A lower generation is ignored, because a peer may have supplied a newer one.
func (n *Node) SetTopology(topology config.Topology) error {
	if err := validateTopology(topology); err != nil {
		return err
	}
	if topology.Generation == n.topology.Generation && !bytes.Equal(appendTopology(nil, topology), appendTopology(nil, n.topology)) {
		return fmt.Errorf("the topology has changed, so its generation must be above %d", n.topology.Generation)
	}
	if topology.Generation > n.topology.Generation {
		n.adoptTopology(topology)
	}
	return nil
}

// adoptTopology keeps the peers that topology omits: they may be needed to move their replicas.
func (n *Node) adoptTopology(topology config.Topology) {
	n.topology = topology
	n.disk.SetTopology(appendTopology(nil, topology))
	n.options.Logger.Info("topology adopted", "generation", topology.Generation)
	for _, node := range topology.Nodes {
		if node.Name != n.options.Name && n.findPeer(node.Name) == nil {
			n.peers = append(n.peers, &peer{name: node.Name, key: getNodeKey(node.Name), challenge: n.random.Uint64()})
		}
	}
	for _, r := range n.replicas {
		r.members = nil
	}
	for _, site := range topology.Sites {
		if slices.Contains(site.Replicas, n.options.Name) && n.findReplica(site.Name) == nil {
			n.addReplica(n.disk.CreateLog(site.Name))
		}
	}
}

// chooseTopology returns the stored topology only if its generation is higher.
func chooseTopology(configured config.Topology, encoded []byte) (config.Topology, error) {
	if err := validateTopology(configured); err != nil || encoded == nil {
		return configured, err
	}
	stored, err := parseTopology(encoded)
	if err != nil || stored.Generation > configured.Generation {
		return stored, err
	}
	return configured, nil
}

func validateTopology(topology config.Topology) error {
	names := map[uint64]string{}
	for _, node := range topology.Nodes {
		key := getNodeKey(node.Name)
		if other, found := names[key]; found && other != node.Name {
			return fmt.Errorf("the node names %q and %q have the same hash; rename one", other, node.Name)
		}
		names[key] = node.Name
	}
	return topology.Validate()
}

func appendTopology(dst []byte, topology config.Topology) []byte {
	dst = binary.AppendUvarint(append(dst, topologyVersion), topology.Generation)
	dst = binary.AppendUvarint(dst, uint64(len(topology.Nodes)))
	for _, node := range topology.Nodes {
		for _, text := range []string{node.Name, node.PeerAddress, node.LinkAddress, node.APIAddress} {
			dst = wire.AppendString(dst, text)
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(topology.Sites)))
	for _, site := range topology.Sites {
		dst = binary.AppendUvarint(wire.AppendString(dst, site.Name), uint64(len(site.Replicas)))
		for _, name := range site.Replicas {
			dst = wire.AppendString(dst, name)
		}
	}
	return dst
}

func parseTopology(data []byte) (config.Topology, error) {
	reader := wire.NewReader(data)
	reader.ExpectVersion("topology", topologyVersion)
	topology := config.Topology{Generation: reader.ReadUvarint()}
	for range reader.ReadCount() {
		topology.Nodes = append(topology.Nodes, config.Node{
			Name: reader.ReadString(), PeerAddress: reader.ReadString(), LinkAddress: reader.ReadString(), APIAddress: reader.ReadString(),
		})
	}
	for range reader.ReadCount() {
		site := config.Site{Name: reader.ReadString()}
		for range reader.ReadCount() {
			site.Replicas = append(site.Replicas, reader.ReadString())
		}
		topology.Sites = append(topology.Sites, site)
	}
	if err := reader.Finish(); err != nil {
		return topology, fmt.Errorf("topology: %w", err)
	}
	return topology, validateTopology(topology)
}
