package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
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
	words := []string{r.Action, r.Target, r.Direction, r.Peer, string(r.Link)}
	if len(r.Nodes) == 1 {
		words = append(words, "("+r.Nodes[0]+")")
	}
	if r.Site != "" {
		words = append(words, "at", r.Site)
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// ListEvents returns the events played so far.
func (c *Cluster) ListEvents() []EventRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.records)
}

// ListEvents returns the events played so far that concern the site.
func (s *Site) ListEvents() []EventRecord {
	return slices.DeleteFunc(s.cluster.ListEvents(), func(record EventRecord) bool {
		return !record.ConcernsSite(s.Name)
	})
}

// Play runs the scenario's events at their times and returns when all are over. If ctx ends
// first, the faults in force stay in force.
func (c *Cluster) Play(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, event := range c.Fleet.Scenario.Events {
		group.Go(func() error { return c.playEvent(ctx, event) })
	}
	return group.Wait()
}

// Inject plays one more event, starting now, and returns when it is over. It must change no path, and in a fleet it
// must target no gateway or device.
func (c *Cluster) Inject(ctx context.Context, event workload.Event) error {
	event.AtS = workload.Seconds(time.Since(c.StartTime).Seconds())
	c.mutex.Lock()
	scenario := &c.newFaultSite(ctx, &event).site.scenario
	scenario.Events = append(slices.Clip(scenario.Events), event)
	c.mutex.Unlock()
	return c.playEvent(ctx, event)
}

// SleepUntil waits for the workload's time at, and reports false if ctx ends first.
func (c *Cluster) SleepUntil(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, time.Until(c.StartTime.Add(at)))
}

func (c *Cluster) playEvent(ctx context.Context, event workload.Event) error {
	if c.options.Deployment != "" && involvesTwins(event) {
		c.markExternalEvent(ctx, event)
		return nil
	}
	for _, step := range faults.ListSteps(c.newFaultSite(ctx, &event), event) {
		if !c.SleepUntil(ctx, step.At) {
			return nil
		}
		run := step.Run
		if step.StartsEpoch && c.WrapRollback != nil {
			run = func() error { return c.WrapRollback(step.Run) }
		}
		if err := run(); err != nil && ctx.Err() == nil {
			return fmt.Errorf("%s %s at %v s: %w", event.Action, event.Target, event.AtS, err)
		}
	}
	return nil
}

// Heal ends every fault except clock steps. Each link returns to its initial conditions, the primary one at no less
// than the default rate, so that a slow link's drain is short. Call it after Play has returned.
func (c *Cluster) Heal(ctx context.Context) error {
	err := runOnNodes(c.nodes, func(n *node) error {
		return n.ChangeFaults(func(state *faults.State) { *state = faults.State{ClockOffset: state.ClockOffset} })
	})
	if err = errors.Join(err, c.ChangePaths(func(paths *faults.Paths) { *paths = faults.Paths{} })); err != nil {
		return err
	}
	return c.RunOnSites(ctx, func(ctx context.Context, index int) error {
		site := c.Sites[index]
		healed := workload.Scenario{Link: site.Workload.Scenario.Link, BackupLink: site.Workload.Scenario.BackupLink}
		healed.Link.RateKbps = max(healed.Link.RateKbps, linkemu.DefaultConditions().RateKbps)
		if err := site.setLinks(ctx, healed.ListLinksAt(0)); err != nil {
			return err
		}
		return site.raiseGatewayRates(healed.Link.RateKbps)
	})
}
