package workload

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

// The targets that have no argument. The others are "twin:NAME", "zone:NAME", "device:NAME" and "devices:PERCENT".
const (
	TargetActiveReplica  = "replica:active"
	TargetStandbyReplica = "replica:standby"
	TargetAllReplicas    = "replica:all"
	TargetGateway        = "gateway"
	TargetStandbyGateway = "gateway:standby"
	TargetAllGateways    = "gateway:all"
	// TargetClients is for impair. It is also the name of the readers as an end of a path.
	TargetClients = "clients"
	// TargetBackupLink is for set_link and link_down, which act on the primary link without a target.
	TargetBackupLink = "link:backup"
)

// NodeKind is the kind of node that a target selects.
type NodeKind uint8

// The kinds of node. They are in the order of a reading's way, and twins also talk to each other.
const (
	NoNode NodeKind = iota
	DeviceNode
	GatewayNode
	TwinNode
	ClientNode
)

func getNodeKind(target string) NodeKind {
	switch target {
	case TargetActiveReplica, TargetStandbyReplica, TargetAllReplicas:
		return TwinNode
	case TargetGateway, TargetStandbyGateway, TargetAllGateways:
		return GatewayNode
	case TargetClients:
		return ClientNode
	}
	switch prefix, _, _ := strings.Cut(target, ":"); prefix {
	case "twin", "zone":
		return TwinNode
	case "device", "devices":
		return DeviceNode
	}
	return NoNode
}

// GetTargetKind returns NoNode if the event has no target, or a link as its target.
func (e *Event) GetTargetKind() NodeKind { return getNodeKind(e.Target) }

// TargetsReplica reports whether the event is a fault of one or more twins.
func (e *Event) TargetsReplica() bool { return e.GetTargetKind() == TwinNode }

// SwapEnds returns the event with its Peer as the Target, so that both are resolved alike.
func (e *Event) SwapEnds() *Event {
	swapped := *e
	swapped.Target, swapped.Peer = e.Peer, e.Target
	return &swapped
}

// ToImpairment returns the event as an impair event, or false if it changes no path. The isolation of a zone is a
// cut between its twins and the others.
func (e *Event) ToImpairment() (Event, bool) {
	impairment := *e
	if e.Action == ActionIsolate && strings.HasPrefix(e.Target, "zone:") {
		impairment.Action, impairment.Peer = ActionImpair, TargetAllReplicas
		impairment.Direction, impairment.Link = "", []byte(`{"loss_percent": 100}`)
	}
	return impairment, impairment.Action == ActionImpair
}

// ImpairsPaths reports whether an event impairs a path between nodes of the two kinds.
func (s *Scenario) ImpairsPaths(first, second NodeKind) bool {
	isPair := func(a, b NodeKind) bool { return a == first && b == second || a == second && b == first }
	return slices.ContainsFunc(s.Events, func(event Event) bool {
		impairment, isImpairment := event.ToImpairment()
		return isImpairment && isPair(getNodeKind(impairment.Target), getNodeKind(impairment.Peer))
	})
}

// SelectDevices returns the indexes of the devices that the event targets: none for a replica
// or gateway target, and an evenly spaced subset for "devices:PERCENT".
func (e *Event) SelectDevices(devices []Device) []int {
	var indexes []int
	switch kind, argument, _ := strings.Cut(e.Target, ":"); kind {
	case "device":
		if index := slices.IndexFunc(devices, func(d Device) bool { return d.Name == argument }); index >= 0 {
			indexes = append(indexes, index)
		}
	case "devices":
		percent, err := strconv.ParseFloat(strings.TrimSuffix(argument, "%"), 64)
		if err != nil || !(percent > 0 && percent <= 100) {
			return nil
		}
		count := max(1, int(math.Round(percent*float64(len(devices))/100)))
		for position := range count {
			indexes = append(indexes, position*len(devices)/count)
		}
	}
	return indexes
}
