package shore

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/twin"
)

// restoredRetentionInterval is how often a site that keeps the retention of its backup is looked for, and logged.
const restoredRetentionInterval = 10 * time.Minute

// NewRetentionSource describes the revision of settings to the replica of site.
func NewRetentionSource(settings *config.Twin, site string) *twin.RetentionSource {
	source := &twin.RetentionSource{
		Revision: settings.Topology.Generation,
		// Settings without a revision have only the order of their generations.
		IsDescendedFrom: func(uint64) bool { return true },
		IsSiteRemoved: slices.ContainsFunc(settings.Topology.RemovedSites,
			func(removed config.Site) bool { return removed.Name == site }),
	}
	if inUse := settings.GetRevision(); inUse != nil {
		header := inUse.Header
		source.IsDescendedFrom = func(number uint64) bool {
			return number == header.Number || header.IsDescendedFrom(number)
		}
	}
	return source
}

// retentionProgress is what followRetention has done for one replica.
type retentionProgress struct {
	applied   *config.Twin
	checkTime time.Duration
}

// followRetention gives site the retentions of the settings in force, and logs if it does not follow them.
func (n *Node) followRetention(site *twin.Site, progress *retentionProgress) {
	if settings := n.inForce.Load(); settings != progress.applied {
		*progress = retentionProgress{settings, clock.Now() + time.Minute}
		site.SetRetention(settings.GetSiteRetention(site.Name()), settings.GetRollupRetention(),
			settings.AlarmRetention, NewRetentionSource(settings, site.Name()))
	}
	if clock.Now() < progress.checkTime {
		return
	}
	progress.checkTime = clock.Now() + restoredRetentionInterval
	if revision, retention := site.GetRestoredRetention(); revision != 0 {
		n.logger.Warn("the plan was made without knowledge of the restored revision, so readings keep at least its "+
			"retention, and no statistics or alarms expire; roll out a change of `retention` to end that",
			"site", site.Name(), "restored_revision", revision, "restored_retention", duration.Format(retention))
	}
}
