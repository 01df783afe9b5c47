package localcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/shore/twin"
)

// faultSite is the cluster as a faults.Site, for one event that ends early with ctx.
type faultSite struct {
	*Cluster
	// site is the event's site, or the first one. replicaNames holds the twins of the former, or all twins.
	site         *Site
	replicaNames []string
	ctx          context.Context
}

func convertNodes(nodes []*node) (converted []faults.Node) {
	for _, n := range nodes {
		converted = append(converted, n)
	}
	return converted
}

func (c *Cluster) newFaultSite(ctx context.Context, event *workload.Event) faultSite {
	if index := slices.IndexFunc(c.Sites, func(site *Site) bool { return site.Name == event.Site }); index >= 0 {
		return faultSite{c, c.Sites[index], c.Sites[index].TwinNames, ctx}
	}
	return faultSite{c, c.Sites[0], c.TwinNames, ctx}
}

func (s faultSite) ListReplicas() []faults.Node {
	isOther := func(twin faults.Node) bool { return !slices.Contains(s.replicaNames, twin.GetName()) }
	return slices.DeleteFunc(s.ListTwins(), isOther)
}

func (s faultSite) ListTwins() []faults.Node { return convertNodes(s.listNodes(RoleTwin)) }

func (s faultSite) GetShore() *workload.Shore { return &s.Fleet.Scenario.Shore }

func (s faultSite) ListGateways() []faults.Node {
	return convertNodes(selectNodes(s.site.nodes, RoleGateway))
}

func (s faultSite) ListDevices(event *workload.Event) []faults.Node {
	selected := event.SelectDevices(s.site.Workload.Devices)
	isSpared := func(n *node) bool { return !slices.Contains(selected, n.deviceIndexes[0]) }
	return convertNodes(slices.DeleteFunc(selectNodes(s.site.nodes, RoleDevice), isSpared))
}

func (s faultSite) FindLeader() string { return s.site.findLeader(s.ctx) }

func (s faultSite) FindActiveGateway() string { return s.site.findActiveGateway(s.ctx) }

func (s faultSite) UpdateLink() error {
	// The mutex orders the requests of simultaneous events. The extra millisecond absorbs the
	// rounding of an injected event's time.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.site.setLinks(s.ctx, s.site.scenario.ListLinksAt(time.Since(s.StartTime)+time.Millisecond))
}

// ChangeGuards sends one command for each threshold and each group of devices that fits a command.
func (s faultSite) ChangeGuards(thresholds []float64, isSet bool) error {
	connection, err := client.New(client.Options{URLs: s.site.APIURLs, Token: s.Token, TLSConfig: s.TLSConfig})
	if err != nil {
		return err
	}
	defer connection.Close()
	change := connection.RemoveGuard
	if isSet {
		change = connection.AddGuard
	}
	var patterns []string
	maxChannelCount := 1
	for _, device := range s.site.Workload.Devices {
		patterns = append(patterns, s.site.Name+"/"+device.Name+"/*")
		maxChannelCount = max(maxChannelCount, len(device.Channels))
	}
	for _, threshold := range thresholds {
		for group := range slices.Chunk(patterns, twin.MaxCommandStreamCount/maxChannelCount) {
			if _, err := change(s.ctx, threshold, group...); err != nil {
				return fmt.Errorf("change the guards at %v: %w", threshold, err)
			}
		}
	}
	return nil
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
