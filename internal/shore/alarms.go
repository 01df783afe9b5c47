package shore

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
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
	nodes      map[string]config.PlannedNodes
	// isAwaited marks the sites that take no link data before their first plan.
	isAwaited map[string]bool
	// topology is that of the same configuration, which says nothing of the rules of other sites.
	topology config.Topology
}

func (n *Node) setAlarmPlan(settings config.Twin) {
	plan := &alarmPlan{
		generation: settings.Topology.Generation, bySite: settings.AlarmRules, isAwaited: map[string]bool{},
		topology: settings.Topology, nodes: settings.Planned,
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
		var compared *alarmPlan
		for ticks := time.Tick(removalInterval); ; {
			select {
			case <-ticks:
				n.proposeAlarmPlan(group)
				plan, view := n.alarmPlan.Load(), getMachine(group).Twin.GetAlarms()
				if plan != compared && view.PlanGeneration >= plan.generation {
					compared = plan
					plan.reportIgnoredRules(group.Site(), view, n.logger)
				}
			case <-ctx.Done():
				return
			}
		}
	})
	source := alarmSource{Group: group, isRemoved: func() bool { return !n.isSitePlanned(group.Site()) }}
	for _, settings := range n.settings.Alertmanagers {
		notifier := alertmanager.NewNotifier(group.Site(), source, settings, n.alertMetrics, n.logger)
		n.workers.Go(func() { notifier.Run(ctx) })
	}
}

func (n *Node) isSitePlanned(site string) bool {
	_, found := new(n.Cluster.GetTopology()).FindSite(site)
	return found
}

func (n *Node) proposeAlarmPlan(group *cluster.Group) {
	plan := n.alarmPlan.Load()
	devices := plan.nodes[group.Site()].Devices
	nowMs, isTimeValid := group.NowMs()
	view, status, limits := getMachine(group).Twin.GetAlarms(), group.Status(), n.settings.LagLimits.Resolve()
	switch {
	case !isTimeValid || !status.Ready || !n.isSitePlanned(group.Site()):
	case plan.canReplace(group.Site(), view, n.Cluster.GetTopology().Generation):
		group.Propose(encodeAlarmPlan(plan.bySite[group.Site()], plan.generation, limits, nowMs))
	case status.IsLeader && (view.LagLimits != limits || !view.HasVersion5):
		// The twins' limits differ during a rolling restart, so only one proposes its own.
		group.Propose(encodeAlarmCommand(alarm.Command{Action: alarm.SetLagLimits, LagLimits: limits}, nowMs))
	case plan.generation == view.PlanGeneration && view.NeedsPlannedDevices(devices):
		group.Propose(encodeAlarmCommand(alarm.Command{Action: alarm.SetPlannedDevices, Streams: devices}, nowMs))
	}
}

// canReplace reports whether p is newer than the plan that view has of site. adoptedGeneration is the highest that the
// node has seen. After a rollback, only that tells whether the rules in force can be newer.
func (p *alarmPlan) canReplace(site string, view *alarm.View, adoptedGeneration uint64) bool {
	_, hasSite := p.topology.FindSite(site)
	followsRollback := view.PlanGeneration == 0 && view.Sequence > 0
	return hasSite && p.generation > view.PlanGeneration && (!followsRollback || p.generation >= adoptedGeneration)
}

// blocksLinkData reports whether site, which has no plan in force, must wait for one. A new site that p lacks waits
// for that of another twin.
func (p *alarmPlan) blocksLinkData(site string, view *alarm.View, adoptedGeneration uint64) bool {
	_, hasSite := p.topology.FindSite(site)
	return !hasSite && view.Sequence == 0 || p.isAwaited[site] && p.canReplace(site, view, adoptedGeneration)
}

// reportIgnoredRules logs an error if the planned rules in view, which p cannot replace, differ from those of p.
func (p *alarmPlan) reportIgnoredRules(site string, view *alarm.View, logger *slog.Logger) {
	// The configuration is valid.
	configured, _ := alarmrule.CompileList(p.bySite[site])
	slices.SortFunc(configured, func(a, b *alarmrule.Compiled) int { return strings.Compare(a.Name, b.Name) })
	inForce := slices.DeleteFunc(view.ListRules(), func(r alarm.RuleStatus) bool { return !r.IsPlanned })
	isSameRule := func(a *alarmrule.Compiled, b alarm.RuleStatus) bool { return a.Rule == b.Rule }
	if !slices.EqualFunc(configured, inForce, isSameRule) {
		logger.Error("the configured alarm rules are not applied, because their generation is not above the one in "+
			"force; install the newest files, or run `twinsync apply`",
			"site", site, "generation", p.generation, "generation_in_force", view.PlanGeneration)
	}
}

// encodeAlarmPlan returns the log command that sets a site's planned rules.
func encodeAlarmPlan(rules []alarmrule.Rule, generation uint64, lagLimits schema.LagLimits, nowMs int64) []byte {
	return encodeAlarmCommand(
		alarm.Command{Action: alarm.SetPlan, Generation: generation, Rules: rules, LagLimits: lagLimits}, nowMs)
}

func encodeAlarmCommand(change alarm.Command, nowMs int64) []byte {
	change.Token = planAuthor
	command := twin.Command{RequestID: rand.Text(), IssuedMs: nowMs, Operation: twin.ChangeAlarms, Alarm: change}
	return WrapTwinCommand(command.Append(nil))
}

// awaitsFirstAlarmPlan reports whether the site has planned rules, and no plan in force yet. It then takes no link
// data, because rules do not evaluate what was saved before them.
func (n *Node) awaitsFirstAlarmPlan(group *cluster.Group) bool {
	view := getMachine(group).Twin.GetAlarms()
	return view.PlanGeneration == 0 &&
		n.alarmPlan.Load().blocksLinkData(group.Site(), view, n.Cluster.GetTopology().Generation)
}

// alarmSource adapts a group to alertmanager.Source.
type alarmSource struct {
	*cluster.Group
	isRemoved func() bool
}

// removedSiteView stands for the alarms of a site that has left the plan, which nobody can acknowledge.
var removedSiteView = new(alarm.View)

func (s alarmSource) Barrier(ctx context.Context) error {
	if s.isRemoved() {
		return nil
	}
	return s.Group.Barrier(ctx)
}

func (s alarmSource) IsLeader() bool {
	status := s.Status()
	return status.IsLeader && (status.Ready || s.isRemoved())
}

func (s alarmSource) GetAlarms() *alarm.View {
	if s.isRemoved() {
		return removedSiteView
	}
	return getMachine(s.Group).Twin.GetAlarms()
}

func (s alarmSource) ReadAlarmEvents(afterSequence uint64, maxAge time.Duration, visit func(*alarm.Event) bool) error {
	fromMs := int64(math.MinInt64)
	if nowMs, _ := s.NowMs(); maxAge > 0 {
		fromMs = nowMs - maxAge.Milliseconds()
	}
	return getMachine(s.Group).Twin.ReadAlarmEvents(afterSequence, fromMs, visit)
}
