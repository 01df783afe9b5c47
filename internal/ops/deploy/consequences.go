package deploy

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/ops/config"
)

// listIrreversible describes each effect of the rendered plan that deletes data or revokes a secret,
// other than the revocations that the caller asked for by name.
func (r *renderer) listIrreversible() []string {
	return slices.Concat(r.listSiteLosses(), r.listRetentionLosses(), r.listSpoolLosses(), r.listRevocations(),
		r.listActivations())
}

// listActivations describes the end of hold_capabilities by an undo or an overwrite, in which no edit has asked for it.
func (r *renderer) listActivations() []string {
	if r.earlierPlan == 0 || !r.previous.Topology.HoldsCapabilities || r.next.Topology.HoldsCapabilities {
		return nil
	}
	return []string{"hold_capabilities ends, so upgraded sites activate their capabilities and refuse older releases"}
}

// listSiteLosses describes the sites that leave the plan, or whose quorum does.
func (r *renderer) listSiteLosses() (effects []string) {
	next := r.next.Topology
	for _, site := range r.previous.Topology.ListStoredSites() {
		_, wasPlanned := r.previous.Topology.FindSite(site.Name)
		if _, isKept := next.FindSite(site.Name); wasPlanned && !isKept {
			effect := fmt.Sprintf("site %s is removed, and its history becomes unreadable", site.Name)
			index := slices.IndexFunc(next.Sites, func(other config.Site) bool {
				return strings.EqualFold(other.Name, site.Name)
			})
			if index >= 0 {
				effect += fmt.Sprintf("; %s differs in letter case, so it is a new, empty site", next.Sites[index].Name)
			}
			effects = append(effects, effect)
		}
		removed := slices.DeleteFunc(slices.Clone(site.Replicas), func(node string) bool {
			_, isKept := next.FindNode(node)
			return isKept
		})
		if len(removed) > config.ReplicaCount/2 {
			effects = append(effects, fmt.Sprintf("site %s loses its quorum with the replicas on %s; "+
				"drain those twins first to keep its history", site.Name, strings.Join(removed, ", ")))
		}
	}
	return append(effects, r.listUnknownQuorumLosses()...)
}

// listRetentionLosses describes the retentions that fall, or may.
func (r *renderer) listRetentionLosses() (effects []string) {
	if len(r.previous.Topology.Nodes) == 0 {
		return nil
	}
	if change := describeReduction(r.previous.Retention, r.next.Retention, describeDuration); change != "" {
		effects = append(effects, "retention "+change+", and all older history is deleted")
	}
	if change := describeReduction(r.previous.AlarmRetention, r.next.AlarmRetention, describeDuration); change != "" {
		effects = append(effects, "alarm_retention "+change+", and older alarm events are deleted")
	}
	change := describeReduction(r.previous.getAuditRetention(), r.next.getAuditRetention(), describeDuration)
	if change != "" {
		effects = append(effects, "audit_retention "+change+", and older audit events are deleted")
	}
	return append(effects, r.listHistoryLosses()...)
}

// describeReduction returns "" unless a limit can fall. previous is 0 if it is unknown.
func describeReduction[Limit ~int64](previous, next Limit, format func(Limit) string) string {
	switch {
	case previous == 0:
		return "may fall from an unknown value to " + format(next)
	case next < previous:
		return fmt.Sprintf("falls from %s to %s", format(previous), format(next))
	}
	return ""
}

// listSpoolLosses describes the spools that shrink, or may.
func (r *renderer) listSpoolLosses() []string {
	devicesByChange := map[string][]string{}
	for _, node := range slices.Sorted(maps.Keys(r.next.Spools)) {
		previous, hasSpool := r.previous.Spools[node]
		if _, hasCredential := r.previous.Credentials[node]; !hasSpool && !hasCredential {
			continue
		}
		for _, change := range listSpoolReductions(previous, r.next.Spools[node]) {
			devicesByChange[change] = append(devicesByChange[change], node)
		}
	}
	var effects []string
	for _, change := range slices.Sorted(maps.Keys(devicesByChange)) {
		effects = append(effects, fmt.Sprintf("%s on %s, and spooled readings beyond that are deleted",
			change, summarizeNames(devicesByChange[change])))
	}
	return effects
}

func listSpoolReductions(previous, next spoolLimits) (changes []string) {
	if change := describeReduction(previous.Retention, next.Retention, describeDuration); change != "" {
		changes = append(changes, "spool_retention "+change)
	}
	formatSize := func(size int64) string { return strconv.FormatInt(size, 10) }
	if change := describeReduction(previous.MaxBytes, next.MaxBytes, formatSize); change != "" {
		changes = append(changes, "spool_max_bytes "+change)
	}
	return changes
}

func (r *renderer) listRevocations() []string {
	names := slices.DeleteFunc(slices.Clone(r.revoked), func(name string) bool {
		return slices.Contains(r.replaced, name)
	})
	if len(names) == 0 {
		return nil
	}
	return []string{"the secrets of " + summarizeNames(names) + " are revoked"}
}

// describeDuration spells out minutes, because "m" is easily taken for months.
func describeDuration(value time.Duration) string {
	if value < time.Hour && value%time.Minute == 0 {
		return fmt.Sprintf("%s (m is minutes; a month is 30d)", duration.Format(value))
	}
	return duration.Format(value)
}

func summarizeNames(names []string) string {
	const maxListedCount = 10
	if len(names) <= maxListedCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedCount], ", "), len(names)-maxListedCount)
}
