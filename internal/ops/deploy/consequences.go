package deploy

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/ops/config"
)

// listIrreversible describes each effect of the rendered plan that deletes data or revokes a secret,
// other than the revocations that the caller asked for by name.
func (r *renderer) listIrreversible(directory string, plan *Plan) []string {
	return slices.Concat(r.listSiteLosses(), r.listRetentionLosses(directory, plan),
		listSpoolLosses(directory, plan), r.listRevocations())
}

// listSiteLosses describes the sites that leave the plan, or whose quorum does.
func (r *renderer) listSiteLosses() (effects []string) {
	next := r.next.Topology
	for _, site := range r.previous.Topology.Sites {
		if _, isKept := next.FindSite(site.Name); !isKept {
			effect := fmt.Sprintf("site %s is removed, and its history becomes unreadable", site.Name)
			index := slices.IndexFunc(next.Sites, func(other config.Site) bool {
				return strings.EqualFold(other.Name, site.Name)
			})
			if index >= 0 {
				effect += fmt.Sprintf("; %s differs in letter case, so it is a new, empty site", next.Sites[index].Name)
			}
			effects = append(effects, effect)
			continue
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
	return effects
}

// listRetentionLosses compares the plan with the twins' configurations of the previous run.
// One that cannot be read counts as having the defaults.
func (r *renderer) listRetentionLosses(directory string, plan *Plan) (effects []string) {
	var previous, previousAlarms time.Duration
	for _, node := range r.previous.Topology.Nodes {
		var settings config.Twin
		_ = config.Load(filepath.Join(directory, node.Name, configName), &settings)
		previous = max(previous, cmp.Or(settings.Retention, config.DefaultRetention))
		previousAlarms = max(previousAlarms, config.ResolveAlarmRetention(settings.AlarmRetention, settings.Retention))
	}
	if next := cmp.Or(plan.Retention, config.DefaultRetention); next < previous {
		effects = append(effects, fmt.Sprintf("retention falls from %s to %s, and all older history is deleted",
			describeDuration(previous), describeDuration(next)))
	}
	if next := config.ResolveAlarmRetention(plan.AlarmRetention, plan.Retention); next < previousAlarms {
		effects = append(effects, fmt.Sprintf("alarm_retention falls from %s to %s, and older alarm events are deleted",
			describeDuration(previousAlarms), describeDuration(next)))
	}
	return effects
}

// listSpoolLosses describes the spools that shrink. It reads the previous run's files as listRetentionLosses does.
func listSpoolLosses(directory string, plan *Plan) []string {
	devicesByChange := map[string][]string{}
	for _, site := range plan.Sites {
		for _, group := range site.Devices {
			for _, name := range group.Names {
				var previous config.Device
				node := path.Join(site.Name, name)
				_ = config.Load(filepath.Join(directory, node, configName), &previous)
				for _, change := range listSpoolReductions(&previous, &group) {
					devicesByChange[change] = append(devicesByChange[change], node)
				}
			}
		}
	}
	var effects []string
	for _, change := range slices.Sorted(maps.Keys(devicesByChange)) {
		effects = append(effects, fmt.Sprintf("%s on %s, and spooled readings beyond that are deleted",
			change, summarizeNames(devicesByChange[change])))
	}
	return effects
}

func listSpoolReductions(previous *config.Device, next *DeviceGroup) (changes []string) {
	if previous.Credential == "" {
		// The device is new, so it has no spool.
		return nil
	}
	oldRetention := cmp.Or(previous.SpoolRetention, spool.DefaultRetention)
	if retention := cmp.Or(next.SpoolRetention, spool.DefaultRetention); retention < oldRetention {
		changes = append(changes, fmt.Sprintf("spool_retention falls from %s to %s",
			describeDuration(oldRetention), describeDuration(retention)))
	}
	oldMaxBytes := cmp.Or(previous.SpoolMaxBytes, spool.DefaultMaxBytes)
	if maxBytes := cmp.Or(next.SpoolMaxBytes, spool.DefaultMaxBytes); maxBytes < oldMaxBytes {
		changes = append(changes, fmt.Sprintf("spool_max_bytes falls from %d to %d", oldMaxBytes, maxBytes))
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
