package faults

import (
	"slices"

	"twinsync.example/twinsync/internal/lab/workload"
)

// listCandidates returns every node that the event's target can mean.
func listCandidates(site Site, event *workload.Event) []Node {
	switch event.GetTargetKind() {
	case workload.TwinNode:
		names := site.GetShore().SelectTwins(event.Target)
		if len(names) == 0 {
			return site.ListReplicas()
		}
		return slices.DeleteFunc(site.ListTwins(), func(twin Node) bool {
			return !slices.Contains(names, twin.GetName())
		})
	case workload.GatewayNode:
		return site.ListGateways()
	case workload.DeviceNode:
		return site.ListDevices(event)
	default:
		return nil
	}
}

// selectTargets resolves the event's target now, to nodes other than excluded. A role that no node holds at the
// moment, such as the leader during an election, means the first candidate that is not already faulty.
func selectTargets(site Site, event *workload.Event, excluded []Node) []Node {
	candidates := slices.DeleteFunc(listCandidates(site, event), func(candidate Node) bool {
		return slices.Contains(excluded, candidate)
	})
	if len(candidates) == 0 {
		return nil
	}
	var activeName string
	switch event.Target {
	case workload.TargetActiveReplica, workload.TargetStandbyReplica:
		activeName = site.FindLeader()
	case workload.TargetGateway, workload.TargetStandbyGateway:
		activeName = site.FindActiveGateway()
	default:
		return candidates
	}
	if healthy := slices.DeleteFunc(slices.Clone(candidates), Node.IsFaulty); len(healthy) > 0 {
		candidates = healthy
	}
	isStandby := event.Target == workload.TargetStandbyReplica || event.Target == workload.TargetStandbyGateway
	index := slices.IndexFunc(candidates, func(candidate Node) bool {
		return (candidate.GetName() == activeName) != isStandby
	})
	return []Node{candidates[max(0, index)]}
}
