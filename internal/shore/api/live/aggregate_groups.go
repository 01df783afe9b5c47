package live

import (
	"maps"
	"slices"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// aggregateGroups accumulates an aggregate for each combination of the values of some labels.
type aggregateGroups struct {
	names []string
	// byKey is keyed by the values, each followed by a zero byte, so that keys sort like the values.
	byKey map[string]*aggregateGroup
}

type aggregateGroup struct {
	*aggregator
	labels map[string]string
}

func newAggregateGroups(names []string) *aggregateGroups {
	return &aggregateGroups{names: names, byKey: map[string]*aggregateGroup{}}
}

// getGroup returns the group of labels, which can have further names.
func (g *aggregateGroups) getGroup(labels map[string]string) *aggregator {
	var key strings.Builder
	for _, name := range g.names {
		key.WriteString(labels[name] + "\x00")
	}
	if g.byKey[key.String()] == nil {
		group := &aggregateGroup{newAggregator(), map[string]string{}}
		for _, name := range g.names {
			group.labels[name] = labels[name]
		}
		g.byKey[key.String()] = group
	}
	return g.byKey[key.String()].aggregator
}

func (g *aggregateGroups) getDeviceGroup(t *selection.Target, device string) *aggregator {
	return g.getGroup(t.Labels.GetDevice(device).Labels.Merge(map[string]string{"site": t.Site, "device": device}))
}

// finish returns the groups in the order of their values. Any of unavailable can have members of any group.
func (g *aggregateGroups) finish(unavailable []*apiv1.SiteError) (groups []*apiv1.AggregateGroup) {
	for _, key := range slices.Sorted(maps.Keys(g.byKey)) {
		group := g.byKey[key]
		aggregate := group.finish()
		aggregate.Stale = aggregate.Stale || len(unavailable) > 0 && group.labels["site"] == ""
		groups = append(groups, &apiv1.AggregateGroup{Labels: group.labels, Aggregate: aggregate})
	}
	return groups
}
