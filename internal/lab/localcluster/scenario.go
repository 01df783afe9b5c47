package localcluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/config"
)

// EventRecord describes an event that was played.
type EventRecord struct {
	workload.Event
	// Nodes names the processes that it hit.
	Nodes []string
	// AppliedAt is when it had taken effect, from StartTime.
	AppliedAt time.Duration
}

func (r EventRecord) String() string {
	words := []string{r.Action, r.Target, r.Direction, string(r.Link)}
	if len(r.Nodes) == 1 {
		words = append(words, "("+r.Nodes[0]+")")
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// ListEvents returns the events played so far.
func (c *Cluster) ListEvents() []EventRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.records)
}

// Play runs the scenario's events at their times and returns when all are over. If ctx ends
// first, the faults in force stay in force.
func (c *Cluster) Play(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, event := range c.Workload.Scenario.Events {
		group.Go(func() error { return c.playEvent(ctx, event) })
	}
	return group.Wait()
}

// Inject plays one more event, starting now, and returns when it is over.
func (c *Cluster) Inject(ctx context.Context, event workload.Event) error {
	event.AtS = workload.Seconds(time.Since(c.StartTime).Seconds())
	c.mutex.Lock()
	c.scenario.Events = append(slices.Clip(c.scenario.Events), event)
	c.mutex.Unlock()
	return c.playEvent(ctx, event)
}

// SleepUntil waits for the workload's time at, and reports false if ctx ends first.
func (c *Cluster) SleepUntil(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, time.Until(c.StartTime.Add(at)))
}

func (c *Cluster) playEvent(ctx context.Context, event workload.Event) error {
	err := c.runEvent(ctx, &event)
	if err == nil || ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("%s %s at %v s: %w", event.Action, event.Target, event.AtS, err)
}

func (c *Cluster) runEvent(ctx context.Context, event *workload.Event) (err error) {
	var backupDirectory string
	if event.Action == workload.ActionRollback {
		if !c.SleepUntil(ctx, (event.AtS - event.AgeS).Duration()) {
			return nil
		}
		if backupDirectory, err = c.copyDisks(c.listCandidates(event)); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(backupDirectory)) }()
	}
	if !c.SleepUntil(ctx, event.AtS.Duration()) {
		return nil
	}
	targets := c.selectTargets(ctx, event)
	if err := c.applyEvent(ctx, event, targets, 1, backupDirectory); err != nil {
		return err
	}
	record := EventRecord{Event: *event, AppliedAt: time.Since(c.StartTime)}
	for _, target := range targets {
		record.Nodes = append(record.Nodes, target.name)
	}
	c.mutex.Lock()
	c.records = append(c.records, record)
	c.mutex.Unlock()
	if end, ends := event.GetEnd(); !ends || !c.SleepUntil(ctx, end) {
		return nil
	}
	return c.applyEvent(ctx, event, targets, -1, "")
}

// applyEvent starts the event if sign is 1 and undoes it if sign is -1.
func (c *Cluster) applyEvent(ctx context.Context, event *workload.Event, targets []*node, sign int, backupDirectory string) error {
	switch event.Action {
	case workload.ActionSetLink, workload.ActionLinkDown:
		// The mutex orders the requests of simultaneous events. The extra millisecond absorbs
		// the rounding of an injected event's time.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.Link.SetConditions(ctx, c.scenario.GetLinkAt(time.Since(c.StartTime)+time.Millisecond))
	case workload.ActionDiverge:
		if sign > 0 {
			c.injectDivergence(event, targets)
		}
		return nil
	}
	return runOnNodes(targets, func(n *node) error {
		return n.setFaults(func(faults *faultState) { faults.add(event, sign) }, func() error {
			if sign < 0 || event.Action != workload.ActionWipe && event.Action != workload.ActionRollback {
				return nil
			}
			return n.replaceDisk(backupDirectory)
		})
	})
}

func (f *faultState) add(event *workload.Event, sign int) {
	switch event.Action {
	case workload.ActionKill, workload.ActionWipe, workload.ActionRollback:
		f.killCount += sign
	case workload.ActionPause:
		f.pauseCount += sign
	case workload.ActionIsolate:
		f.isolateCount += sign
	case workload.ActionClockStep:
		f.clockOffsetSeconds += float64(sign) * float64(event.OffsetS)
	}
}

// injectDivergence corrupts every targeted device, or the first device's decoder on each replica.
func (c *Cluster) injectDivergence(event *workload.Event, targets []*node) {
	for _, target := range targets {
		deviceIndexes := []int{0}
		if target.role == RoleDevice {
			deviceIndexes = target.deviceIndexes
		}
		for _, index := range deviceIndexes {
			target.sendFault(supervise.Fault{Action: event.Action, Device: c.Workload.Devices[index].Name})
		}
	}
}

// listCandidates returns every node that the event's target can mean.
func (c *Cluster) listCandidates(event *workload.Event) []*node {
	switch event.Target {
	case workload.TargetActiveReplica, workload.TargetStandbyReplica, workload.TargetAllReplicas:
		return c.listNodes(RoleTwin)
	case workload.TargetGateway:
		return c.listNodes(RoleGateway)
	}
	selected := event.SelectDevices(c.Workload.Devices)
	return slices.DeleteFunc(c.listNodes(RoleDevice), func(n *node) bool { return !slices.Contains(selected, n.deviceIndexes[0]) })
}

// selectTargets resolves the event's target now. A role that no node holds at the moment, such as
// the leader during an election, means the first candidate that is not already faulty.
func (c *Cluster) selectTargets(ctx context.Context, event *workload.Event) []*node {
	candidates := c.listCandidates(event)
	var isPreferred func(*node) bool
	switch event.Target {
	case workload.TargetActiveReplica, workload.TargetStandbyReplica:
		leader := c.findLeader(ctx)
		isPreferred = func(n *node) bool { return (n.name == leader) == (event.Target == workload.TargetActiveReplica) }
	case workload.TargetGateway:
		active := c.findActiveGateway(ctx)
		isPreferred = func(n *node) bool { return n.name == active }
	default:
		return candidates
	}
	if healthy := slices.DeleteFunc(slices.Clone(candidates), (*node).isFaulty); len(healthy) > 0 {
		candidates = healthy
	}
	return []*node{candidates[max(0, slices.IndexFunc(candidates, isPreferred))]}
}

// Heal ends every fault except clock steps, and sets the link to conditions. Gateways that are
// configured for a lower rate restart with the new one. Call it after Play has returned.
func (c *Cluster) Heal(ctx context.Context, conditions linkemu.Conditions) error {
	healErr := runOnNodes(c.nodes, func(n *node) error {
		return n.setFaults(func(faults *faultState) { *faults = faultState{clockOffsetSeconds: faults.clockOffsetSeconds} }, nil)
	})
	if err := errors.Join(healErr, c.Link.SetConditions(ctx, conditions)); err != nil {
		return err
	}
	return runOnNodes(c.listNodes(RoleGateway), func(n *node) error {
		var file config.Gateway
		if err := config.Load(c.getConfigPath(n.name), &file); err != nil || float64(file.LinkKbps) >= conditions.RateKbps {
			return err
		}
		file.LinkKbps = int(math.Ceil(conditions.RateKbps))
		if err := config.Save(c.getConfigPath(n.name), file); err != nil {
			return err
		}
		return n.terminate(true)
	})
}
