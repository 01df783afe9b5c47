package faults

import (
	"slices"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
)

// impairment is an impair event whose ends are resolved to the names of nodes.
type impairment struct {
	event          *workload.Event
	targets, peers []string
}

func newImpairment(site Site, event *workload.Event, targets []Node) *impairment {
	listNames := func(target string, nodes []Node) (names []string) {
		if target == workload.TargetClients {
			return []string{target}
		}
		for _, node := range nodes {
			names = append(names, node.GetName())
		}
		return names
	}
	// The peers of a zone are outside it. Only the paths among all replicas have their peers among the targets.
	excluded := targets
	if event.Target == workload.TargetAllReplicas {
		excluded = nil
	}
	return &impairment{
		event: event, targets: listNames(event.Target, targets),
		peers: listNames(event.Peer, selectTargets(site, event.SwapEnds(), excluded)),
	}
}

func (i *impairment) coversPath(from, to string) bool {
	isOutbound := slices.Contains(i.targets, from) && slices.Contains(i.peers, to)
	isInbound := slices.Contains(i.targets, to) && slices.Contains(i.peers, from)
	return isOutbound && i.event.Direction != "in" || isInbound && i.event.Direction != "out"
}

// Paths holds the impairments in force, so that overlapping events compose. The zero value has none.
type Paths struct{ impairments []*impairment }

func (p *Paths) setInForce(changed *impairment, isInForce bool) {
	p.impairments = slices.DeleteFunc(p.impairments, func(other *impairment) bool { return other == changed })
	if isInForce {
		p.impairments = append(p.impairments, changed)
	}
}

// GetConditions returns the conditions of the packets from one node to another: a clear path, changed by each
// impairment in the order of their starts, plus the delay between the nodes' zones in scenario.
func (p *Paths) GetConditions(scenario *workload.Scenario, from, to string) linkemu.Conditions {
	conditions := linkemu.ClearConditions()
	for _, impairment := range p.impairments {
		if impairment.coversPath(from, to) {
			conditions, _ = conditions.Merge(impairment.event.Link) // The scenario's validation has checked it.
		}
	}
	if fromZone, toZone := scenario.GetZone(from), scenario.GetZone(to); fromZone != "" && toZone != "" &&
		fromZone != toZone {
		conditions.DelayMs += scenario.ZoneRoundTripMs / 2
	}
	return conditions
}
