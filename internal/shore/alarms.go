package shore

import (
	"context"
	"crypto/rand"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/alertmanager"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// planAuthor is the token name in the journal for a change of planned rules.
const planAuthor = "(plan)"

// alarmPlan holds each site's planned rules, as of one topology generation.
type alarmPlan struct {
	generation uint64
	bySite     map[string][]alarmrule.Rule
}

func (n *Node) setAlarmPlan(settings config.Twin) {
	n.alarmPlan.Store(&alarmPlan{generation: settings.Topology.Generation, bySite: settings.AlarmRules})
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
	command := twin.Command{
		RequestID: rand.Text(), IssuedMs: nowMs, Operation: twin.ChangeAlarms,
		Alarm: alarm.Command{
			Action: alarm.SetPlan, Author: alarm.Author{Token: planAuthor}, Generation: plan.generation,
			Rules: plan.bySite[group.Site()], LagLimits: n.settings.LagLimits.Resolve(),
		},
	}
	group.Propose(WrapTwinCommand(command.Append(nil)))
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
