package deterministic

import (
	"slices"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
)

// lifecycle is what a process leaves to its kind of node.
type lifecycle interface {
	// boot starts the process on its disk, and kill ends it; both do nothing if it is in that state.
	boot()
	kill()
}

func (s *simulation) scheduleEvents() {
	for _, event := range s.Scenario.Events {
		if isDeviceAction(event) {
			s.scheduleDeviceAction(event)
			continue
		}
		for _, step := range faults.ListSteps(faultSite{s}, event) {
			s.timers.add(s.start+step.At, func() { s.recordError(step.Run()) })
		}
	}
}

// changeFaults implements faults.Node.ChangeFaults for node, which embeds p.
func (p *process) changeFaults(node lifecycle, change func(*faults.State)) error {
	change(&p.faults)
	p.hadWrongClock = p.hadWrongClock || p.faults.ClockOffset != 0
	if p.faults.KillCount > 0 {
		node.kill()
	} else {
		node.boot()
	}
	return nil
}

func newDiskCopy(restore func()) (faults.DiskCopy, error) {
	return faults.DiskCopy{Restore: func() error { restore(); return nil }, Discard: func() error { return nil }}, nil
}

// faultSite is the simulation as a faults.Site.
type faultSite struct{ *simulation }

// ListReplicas shuffles the replicas, so that a fault of a standby can hit either.
func (s faultSite) ListReplicas() (nodes []faults.Node) {
	for _, index := range s.random.Perm(len(s.replicas)) {
		nodes = append(nodes, s.replicas[index])
	}
	return nodes
}

func (s faultSite) ListTwins() (nodes []faults.Node) {
	for _, replica := range s.replicas {
		nodes = append(nodes, replica)
	}
	return nodes
}

func (s faultSite) GetShore() *workload.Shore { return &s.Scenario.Shore }

func (s faultSite) ListGateways() (nodes []faults.Node) {
	for _, gateway := range s.gateways {
		nodes = append(nodes, gateway)
	}
	return nodes
}

func (s faultSite) ListDevices(event *workload.Event) (nodes []faults.Node) {
	for _, index := range event.SelectDevices(s.Workload.Devices) {
		nodes = append(nodes, s.devices[index])
	}
	return nodes
}

func (s faultSite) FindLeader() string {
	for _, replica := range s.replicas {
		if replica.isScheduled() && replica.getStatus().IsLeader {
			return replica.name
		}
	}
	return ""
}

func (s faultSite) FindActiveGateway() string {
	counts := map[*gatewayProcess]int{}
	for _, d := range s.devices {
		if c := d.getActiveConnection(); c != nil {
			counts[c.gateway]++
		}
	}
	return slices.MaxFunc(s.gateways, func(a, b *gatewayProcess) int { return counts[a] - counts[b] }).name
}

func (s faultSite) UpdateLink() error {
	for index, conditions := range s.Scenario.ListLinksAt(s.now - s.start) {
		s.links[index].setConditions(s.now, conditions)
	}
	return nil
}

func (faultSite) RunOnNodes(nodes []faults.Node, action func(faults.Node) error) error {
	for _, node := range nodes {
		if err := action(node); err != nil {
			return err
		}
	}
	return nil
}

func (s faultSite) RecordEvent(event *workload.Event, targets []faults.Node) {
	end, _ := event.GetEnd()
	for _, target := range targets {
		s.newProcessLogger(target.GetName()).Info("fault", "action", event.Action, "end_s", end.Seconds())
	}
}
