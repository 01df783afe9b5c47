package deterministic

import (
	"errors"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
)

// checkSupport returns an error if the scenario has a part that the simulation does not model.
func checkSupport(scenario *workload.Scenario) error {
	if len(scenario.Twins) > 0 || scenario.Readers.Zone != "" {
		return errors.New("the simulation does not model twins or readers.zone; use bench")
	}
	for index, event := range scenario.Events {
		if err := checkEventSupport(&event); err != nil {
			return fmt.Errorf("events[%d]: %w", index, err)
		}
	}
	return nil
}

func checkEventSupport(event *workload.Event) error {
	impairment, isImpairment := event.ToImpairment()
	kinds := []workload.NodeKind{impairment.GetTargetKind(), impairment.SwapEnds().GetTargetKind()}
	switch {
	case isImpairment && slices.Contains(kinds, workload.GatewayNode):
		return checkGatewaySupport(event)
	case isImpairment && slices.Contains(kinds, workload.ClientNode):
		return errors.New("the simulation does not model the paths of clients; use bench")
	case event.Action == workload.ActionSlowDisk && !event.TargetsReplica():
		return errors.New("the simulation models slow_disk only for twins; use bench")
	case event.Action == workload.ActionStop:
		return errors.New("the simulation does not model stop; use bench")
	}
	return nil
}

func (s faultSite) ChangePaths(change func(*faults.Paths)) error {
	change(&s.paths)
	s.updatePeerPaths()
	s.updateGatewayPaths()
	return nil
}

// updatePeerPaths moves the messages between replicas to peerNetwork, if the scenario ever changes their paths.
func (s *simulation) updatePeerPaths() {
	if s.Scenario.ZoneRoundTripMs == 0 && !s.Scenario.ImpairsPaths(workload.TwinNode, workload.TwinNode) {
		return
	}
	s.peerNetwork.Seed = s.Seed
	for _, from := range s.replicas {
		for _, to := range s.replicas {
			if from != to {
				s.peerNetwork.SetPath(s.now, from.name, to.name, s.paths.GetConditions(&s.Scenario, from.name, to.name))
			}
		}
	}
}

func (s *simulation) findReplica(name string) *replicaProcess {
	return s.replicas[slices.IndexFunc(s.replicas, func(r *replicaProcess) bool { return r.name == name })]
}

func (s *simulation) pollPeerNetwork() {
	isConnected := func(name string) bool { return s.findReplica(name).isServing() }
	s.recordError(s.peerNetwork.Poll(s.now, isConnected, func(from, to string, data []byte) {
		peer := s.findReplica(to)
		peer.inbox.add(s.now, func() { peer.require(peer.driver.Receive(peer.getNow(), from, data)) })
	}))
}
