package shore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/placement"
)

const (
	controllerInterval = time.Second
	// usageInterval is the age at which a twin measures its usage again, and at which a peer asks for it again.
	usageInterval = 30 * time.Second
)

// controller runs package placement on a node. Every node observes, and the catalog's leader moves replicas.
type controller struct {
	node *Node
	// ownUsage is the encoding of the node's last placement.Usage, or nil.
	ownUsage atomic.Pointer[[]byte]
	// mutex guards the rest.
	mutex    sync.Mutex
	presence placement.PresenceTracker
	usages   map[string]timedUsage
}

type timedUsage struct {
	placement.Usage
	time time.Duration
}

// measureUsage runs until ctx ends.
func (c *controller) measureUsage(ctx context.Context) {
	meters, dueTime := map[string]*placement.RateMeter{}, clock.Now()
	for node := c.node.Cluster; clock.Sleep(ctx, controllerInterval); {
		if clock.Now() < dueTime || !new(node.GetTopology()).HasSpareNode() {
			continue
		}
		usage := placement.Usage{CoreCount: runtime.GOMAXPROCS(0), Sites: map[string]placement.SiteUsage{}}
		usage.DiskBytes, usage.FreeBytes, _ = node.GetDiskBytes() // Usage.DiskBytes is 0 then.
		previous := meters
		meters, dueTime = map[string]*placement.RateMeter{}, clock.Now()+usageInterval
		for _, group := range node.Groups() {
			byteCount, err := group.EstimateBytes()
			if err != nil {
				c.node.logger.Warn("cannot measure a replica's size", "site", group.Site(), "error", err)
			}
			meter := cmp.Or(previous[group.Site()], new(placement.RateMeter))
			meters[group.Site()], usage.Sites[group.Site()] = meter, placement.SiteUsage{
				Bytes: byteCount, ReadingsPerSecond: meter.Observe(getMachine(group).Twin.GetReadingCount()),
			}
		}
		text, _ := json.Marshal(usage) // Every number is finite.
		c.ownUsage.Store(&text)
	}
}

func (c *controller) answerUsage() ([]byte, error) {
	if text := c.ownUsage.Load(); text != nil {
		return *text, nil
	}
	return nil, errors.New("the twin has not measured its usage yet")
}

// refreshUsages asks the running twins whose usage is missing or old. One that does not answer then has none.
func (c *controller) refreshUsages(ctx context.Context, view *core.FleetView) {
	ctx, cancel := context.WithTimeout(ctx, peerStateTimeout)
	defer cancel()
	var requests sync.WaitGroup
	defer requests.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range view.RunningTwins {
		if known, isKnown := c.usages[name]; isKnown && clock.Now()-known.time < usageInterval {
			continue
		}
		requests.Go(func() {
			usage, err := c.askUsage(ctx, view.Topology, name)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if delete(c.usages, name); err == nil {
				c.usages[name] = timedUsage{usage, clock.Now()}
			}
		})
	}
}

func (c *controller) askUsage(
	ctx context.Context, topology config.Topology, name string,
) (usage placement.Usage, err error) {
	var text []byte
	if peer, _ := topology.FindNode(name); name == c.node.credential.Node {
		text, err = c.answerUsage()
	} else {
		text, err = c.node.Cluster.Ask(ctx, peer, []byte{requestUsage})
	}
	if err == nil {
		err = json.Unmarshal(text, &usage)
	}
	return usage, err
}

// observe returns the present state of the fleet, with the usages that the node has.
func (c *controller) observe() *placement.Input {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	input := &placement.Input{FleetView: c.node.Cluster.GetFleetView(), Usages: map[string]placement.Usage{}}
	input.Presences = c.presence.Observe(&input.FleetView)
	maps.DeleteFunc(c.usages, func(name string, _ timedUsage) bool { return !input.Presences[name].IsRunning })
	for name, usage := range c.usages {
		input.Usages[name] = usage.Usage
	}
	return input
}

// decide observes again after it has asked the twins, which takes time.
func (c *controller) decide(ctx context.Context) (*placement.Input, placement.Decision) {
	input := c.observe()
	if input.Topology.HasSpareNode() {
		c.refreshUsages(ctx, &input.FleetView)
		input = c.observe()
	}
	return input, placement.Decide(input)
}

// run adopts the catalog's placement, and changes it while the node leads the catalog, until ctx ends.
func (c *controller) run(ctx context.Context) {
	for node := c.node.Cluster; clock.Sleep(ctx, controllerInterval); {
		committed := c.node.getCatalogState().Placement
		if committed.Version > node.GetTopology().Placement.Version {
			node.SetPlacement(committed)
		}
		switch resolved, group := node.GetTopology(), node.GetCatalog(); {
		case group != nil && group.GetSummary().IsLeader && placement.CanChange(&resolved):
			c.propose(ctx, group)
		case resolved.HasSpareNode():
			c.observe()
		}
	}
}

// propose logs the moves once the catalog has committed them, so that the log has no move that was never made.
func (c *controller) propose(ctx context.Context, group *cluster.Group) {
	input, decision := c.decide(ctx)
	command := placement.NewCommand(&input.FleetView, &decision)
	if command == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, catalog.RetryInterval)
	defer cancel()
	for group.Propose(command); getCatalog(group).Placement.Version <= input.Topology.Placement.Version; {
		if !clock.Sleep(ctx, uploadPollInterval) {
			return
		}
	}
	c.node.Cluster.SetPlacement(getCatalog(group).Placement)
	c.node.logger.Info("placement committed", "site_count", len(getCatalog(group).Placement.Sites))
	for _, move := range decision.Moves {
		c.node.logger.Info("moving a replica", "site", move.Site, "from", move.From, "to", move.To,
			"reason", string(move.Reason))
	}
}
