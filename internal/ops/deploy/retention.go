package deploy

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
)

// updateRetentions sets those of r.next. A removed site keeps its own, since its history returns with it.
func (r *renderer) updateRetentions(plan *Plan, removedSites []config.Site) {
	bySite := map[string]time.Duration{}
	for _, site := range plan.Sites {
		bySite[site.Name] = site.Retention
	}
	for _, site := range removedSites {
		bySite[site.Name] = r.previous.SiteRetentions[site.Name]
	}
	maps.DeleteFunc(bySite, func(_ string, retention time.Duration) bool { return retention == 0 })
	r.next.Retention, r.next.SiteRetentions = cmp.Or(plan.Retention, config.DefaultRetention), bySite
	r.next.RollupRetention, r.next.auditRetention = plan.RollupRetention, plan.AuditRetention
	r.next.AlarmRetention = config.ResolveAlarmRetention(plan.AlarmRetention,
		config.FindLongestRetention(plan.Retention, bySite))
}

func (s *state) getAuditRetention() time.Duration {
	return (&config.Twin{AuditRetention: s.auditRetention}).GetAuditRetention()
}

// listHistoryLosses describes a shorter retention of the rollups, and of each site that has or had its own.
func (r *renderer) listHistoryLosses() (effects []string) {
	getRollupRetention := func(s *state) time.Duration {
		return cmp.Or(s.RollupRetention, config.DefaultRollupRetention)
	}
	if change := describeReduction(getRollupRetention(&r.previous), getRollupRetention(&r.next),
		describeDuration); change != "" {
		effects = append(effects, "rollup_retention "+change+", and all older statistics are deleted")
	}
	for _, site := range r.previous.Topology.ListStoredSites() {
		previous, next := r.previous.SiteRetentions[site.Name], r.next.SiteRetentions[site.Name]
		change := describeReduction(cmp.Or(previous, r.previous.Retention), cmp.Or(next, r.next.Retention),
			describeDuration)
		if previous != next && change != "" {
			effects = append(effects,
				fmt.Sprintf("retention of site %s %s, and its older history is deleted", site.Name, change))
		}
	}
	return effects
}
