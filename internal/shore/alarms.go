package shore

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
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
		err := CheckAlarmPlanSize(rules, plan.generation, n.settings.LagLimits.Resolve())
		if err != nil {
			n.logger.Error("the planned alarm rules are too large to apply", "site", site, "error", err)
		}
		plan.isAwaited[site] = err == nil && plan.generation > 0 && len(rules) > 0
	}
	n.alarmPlan.Store(plan)
}

// CheckAlarmPlanSize refuses a site's planned rules if their log command can exceed core.MaxCommandBytes.
func CheckAlarmPlanSize(rules []alarmrule.Rule, generation uint64, lagLimits schema.LagLimits) error {
	if size := len(encodeAlarmPlan(rules, generation, lagLimits, math.MaxInt64)); size > core.MaxCommandBytes {
		return fmt.Errorf("the %d planned alarm rules take %d bytes, and the limit is %d; "+
			"combine rules with wildcards, or define some with `alarm rule set`",
			len(rules), size, core.MaxCommandBytes)
	}
	return nil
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
	group.Propose(encodeAlarmPlan(plan.bySite[group.Site()], plan.generation, n.settings.LagLimits.Resolve(), nowMs))
}

// encodeAlarmPlan returns the log command that sets a site's planned rules.
func encodeAlarmPlan(rules []alarmrule.Rule, generation uint64, lagLimits schema.LagLimits, nowMs int64) []byte {
	command := twin.Command{
		RequestID: rand.Text(), IssuedMs: nowMs, Operation: twin.ChangeAlarms,
		Alarm: alarm.Command{
			Action: alarm.SetPlan, Author: alarm.Author{Token: planAuthor}, Generation: generation,
			Rules: rules, LagLimits: lagLimits,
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
