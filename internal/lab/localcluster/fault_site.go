package localcluster

import (
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
)

// faultSite is the cluster as a faults.Site, for one event that ends early with ctx.
type faultSite struct {
	*Cluster
	ctx context.Context
}

func convertNodes(nodes []*node) (converted []faults.Node) {
	for _, n := range nodes {
		converted = append(converted, n)
	}
	return converted
}

func (s faultSite) ListReplicas() []faults.Node { return convertNodes(s.listNodes(RoleTwin)) }

func (s faultSite) ListGateways() []faults.Node { return convertNodes(s.listNodes(RoleGateway)) }

func (s faultSite) ListDevices(event *workload.Event) []faults.Node {
	selected := event.SelectDevices(s.Workload.Devices)
	isSpared := func(n *node) bool { return !slices.Contains(selected, n.deviceIndexes[0]) }
	return convertNodes(slices.DeleteFunc(s.listNodes(RoleDevice), isSpared))
}

func (s faultSite) FindLeader() string { return s.findLeader(s.ctx) }

func (s faultSite) FindActiveGateway() string { return s.findActiveGateway(s.ctx) }

func (s faultSite) UpdateLink() error {
	// The mutex orders the requests of simultaneous events. The extra millisecond absorbs the
	// rounding of an injected event's time.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Link.SetConditions(s.ctx, s.scenario.GetLinkAt(time.Since(s.StartTime)+time.Millisecond))
}

func (faultSite) RunOnNodes(nodes []faults.Node, action func(faults.Node) error) error {
	return runOnNodes(nodes, action)
}

func (s faultSite) RecordEvent(event *workload.Event, targets []faults.Node) {
	record := EventRecord{Event: *event, AppliedAt: time.Since(s.StartTime)}
	for _, target := range targets {
		record.Nodes = append(record.Nodes, target.GetName())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = append(s.records, record)
}
