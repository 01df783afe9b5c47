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

// GetLinkConditions returns what the scenario and the injected events make of the link at present.
func (c *Cluster) GetLinkConditions() linkemu.Conditions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.scenario.GetLinkAt(time.Since(c.StartTime))
}

// SleepUntil waits for the workload's time at, and reports false if ctx ends first.
func (c *Cluster) SleepUntil(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, time.Until(c.StartTime.Add(at)))
}

func (c *Cluster) playEvent(ctx context.Context, event workload.Event) error {
	for _, step := range faults.ListSteps(faultSite{c, ctx}, event) {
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

// Heal ends every fault except clock steps, and sets the primary link to conditions. Gateways that are
// configured for a lower rate restart with the new one. Call it after Play has returned.
func (c *Cluster) Heal(ctx context.Context, conditions linkemu.Conditions) error {
	healErr := runOnNodes(c.nodes, func(n *node) error {
		return n.ChangeFaults(func(state *faults.State) { *state = faults.State{ClockOffset: state.ClockOffset} })
	})
	healed := workload.Scenario{Link: conditions, BackupLink: c.Workload.Scenario.BackupLink}
	err := errors.Join(healErr, c.ChangePaths(func(paths *faults.Paths) { *paths = faults.Paths{} }),
		c.setLinks(ctx, healed.ListLinksAt(0)))
	if err != nil {
		return err
	}
	return c.raiseGatewayRates(conditions.RateKbps)
}
