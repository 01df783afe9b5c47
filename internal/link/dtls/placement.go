package dtls

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/capability"
)

const (
	// placementMarker starts a placement datagram and holds its version, 1. An acknowledgement starts
	// with link.Version, which is below 0x80.
	placementMarker = 0x81
	// A datagram may be lost, so a gateway is told placementCount times at placementInterval after each change, and
	// then
	// at steadyPlacementInterval.
	placementCount                             = 3
	placementInterval, steadyPlacementInterval = 5 * time.Second, time.Minute
	maxPlacementSize                           = 16
)

// Placement tells a gateway which nodes host its site, so that it follows a change of replicas.
type Placement struct {
	// Generation is that of the topology. The highest one counts.
	Generation uint64
	Replicas   []config.Endpoint
	// Revision is the one whose objects the node serves, or 0.
	Revision uint64
	// Capabilities holds the site's active ones that concern gateways.
	Capabilities capability.Set
}

// placementAnnouncer decides when one connection carries the Placement.
type placementAnnouncer struct {
	// datagram was sent sentCount times, last at sendTime. It was last compared with the topology at checkTime.
	datagram []byte
	// A change of revision or placementVersion is compared at once.
	revision, placementVersion uint64
	sentCount                  int
	sendTime, checkTime        time.Duration
}

// takeDatagram returns the site's placement if it is due, or nil.
func (a *placementAnnouncer) takeDatagram(now time.Duration, options *ListenerOptions, siteName string) []byte {
	revision, topology := options.GetRevision(), options.GetTopology()
	isDue := now-a.checkTime >= placementInterval
	if !isDue && revision == a.revision && topology.Placement.Version == a.placementVersion {
		return nil
	}
	a.revision, a.placementVersion = revision, topology.Placement.Version
	placement, found := findPlacement(topology, siteName)
	if placement.Revision = revision; options.GetGatewayCapabilities != nil {
		placement.Capabilities = options.GetGatewayCapabilities(siteName)
	}
	if datagram := placement.append(nil); !bytes.Equal(datagram, a.datagram) {
		a.datagram, a.sentCount = datagram, 0
	} else if !isDue {
		return nil // Another site has moved.
	}
	a.checkTime = now
	if !found || a.sentCount >= placementCount && now-a.sendTime < steadyPlacementInterval {
		return nil
	}
	a.sentCount, a.sendTime = a.sentCount+1, now
	return a.datagram
}

func findPlacement(topology config.Topology, siteName string) (Placement, bool) {
	site, found := topology.FindSite(siteName)
	placement := Placement{Generation: topology.Generation}
	for _, name := range site.Replicas {
		node, _ := topology.FindNode(name)
		placement.Replicas = append(placement.Replicas, config.Endpoint{Name: name, Address: node.LinkAddress})
	}
	return placement, found
}

func (p Placement) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, placementMarker), p.Generation),
		uint64(len(p.Replicas)))
	for _, replica := range p.Replicas {
		dst = wire.AppendString(wire.AppendString(dst, replica.Name), replica.Address)
	}
	return p.Capabilities.AppendTail(binary.AppendUvarint(dst, p.Revision))
}

// ParsePlacement parses a datagram from a replica. It returns nil if that is not a placement.
func ParsePlacement(datagram []byte) (*Placement, error) {
	reader := wire.NewReader(datagram)
	if reader.ReadUint8() != placementMarker {
		return nil, nil
	}
	placement := &Placement{Generation: reader.ReadUvarint()}
	for range reader.ReadUvarintMax(maxPlacementSize) {
		placement.Replicas = append(placement.Replicas, config.Endpoint{
			Name: reader.ReadString(), Address: reader.ReadString(),
		})
	}
	placement.Revision, placement.Capabilities = reader.ReadUvarint(), capability.ReadTail(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse placement: %w", err)
	}
	return placement, nil
}
