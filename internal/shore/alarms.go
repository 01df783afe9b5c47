package shore

import (
	"context"
	"crypto/rand"
	"math"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/alertmanager"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// planAuthor is the token name in the journal for a change of planned rules.
const planAuthor = "(plan)"

// alarmPlan holds each site's planned rules, as of one topology generation.
type alarmPlan struct {
	generation uint64
	bySite     map[string][]alarmrule.Rule
	// isAwaited marks the sites that take no link data before their first plan.
	isAwaited map[string]bool
}

func (n *Node) setAlarmPlan(settings config.Twin) {
	plan := &alarmPlan{
		generation: settings.Topology.Generation, bySite: settings.AlarmRules, isAwaited: map[string]bool{},
	}
	for site, rules := range plan.bySite {
		// A plan that can never be applied must not stop the site's data.
		fits := len(n.encodeAlarmPlan(plan, site, math.MaxInt64)) <= core.MaxCommandBytes
		if !fits {
			n.logger.Error("the planned alarm rules are too large to apply", "site", site, "rule_count", len(rules),
				"max_bytes", core.MaxCommandBytes)
		}
		plan.isAwaited[site] = fits && plan.generation > 0 && len(rules) > 0
	}
	n.alarmPlan.Store(plan)
}

// startAlarms proposes the planned rules of a replica's site and posts its alarms, until ctx ends.
func (n *Node) startAlarms(ctx context.Context, group *cluster.Group) {
	n.workers.Go(func() {
		for ticks := time.Tick(removalInterval); ; {
			select {
			case <-ticks:
				n.proposeAlarmPlan(group)
			case <-ctx.Done():
				return
			}
		}
	})
	for _, settings := range n.settings.Alertmanagers {
		notifier := alertmanager.NewNotifier(group.Site(), alarmSource{group}, settings, n.alertMetrics, n.logger)
		n.workers.Go(func() { notifier.Run(ctx) })
	}
}

func (n *Node) proposeAlarmPlan(group *cluster.Group) {
	plan := n.alarmPlan.Load()
	nowMs, isTimeValid := group.NowMs()
	// After an upgrade, the same plan is proposed again, because any command starts the limiting of chatter.
	if view := getMachine(group).Twin.GetAlarms(); view.PlanGeneration >= plan.generation && view.LimitsChatter ||
		!isTimeValid || !group.Status().Ready {
		return
	}
	group.Propose(n.encodeAlarmPlan(plan, group.Site(), nowMs))
}

// encodeAlarmPlan returns the log command that sets the rules of site.
func (n *Node) encodeAlarmPlan(plan *alarmPlan, site string, nowMs int64) []byte {
	command := twin.Command{
		RequestID: rand.Text(), IssuedMs: nowMs, Operation: twin.ChangeAlarms,
		Alarm: alarm.Command{
			Action: alarm.SetPlan, Author: alarm.Author{Token: planAuthor}, Generation: plan.generation,
			Rules: plan.bySite[site], LagLimits: n.settings.LagLimits.Resolve(),
		},
	}
	return WrapTwinCommand(command.Append(nil))
}

// awaitsFirstAlarmPlan reports whether the site has planned rules, and no plan in force yet. It then takes no link
// data, because rules do not evaluate what was saved before them.
func (n *Node) awaitsFirstAlarmPlan(group *cluster.Group) bool {
	return getMachine(group).Twin.GetAlarms().PlanGeneration == 0 && n.alarmPlan.Load().isAwaited[group.Site()]
}

// alarmSource adapts a group to alertmanager.Source.
type alarmSource struct {
	*cluster.Group
}

func (s alarmSource) IsLeader() bool {
	status := s.Status()
	return status.IsLeader && status.Ready
}

func (s alarmSource) GetAlarms() *alarm.View { return getMachine(s.Group).Twin.GetAlarms() }
