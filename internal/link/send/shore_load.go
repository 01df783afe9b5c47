package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// loadLevelLifetime outlasts the interval between the probes of a path without traffic.
const loadLevelLifetime = 10 * time.Second

// GetLoadLevel returns what shore asks the site to give up. Two replicas serve a site, so only a level that they both
// need degrades a lane. One alone can stop backfill and lengthen frames. If it is not even ready, it may never be, and
// only slows backfill.
func (s *Sender) GetLoadLevel(now time.Duration) link.LoadLevel {
	var readyLevels []link.LoadLevel
	var highest link.LoadLevel
	for _, item := range s.active.paths {
		if item.progressTime == 0 || now-item.progressTime > loadLevelLifetime {
			continue
		}
		if highest = max(highest, item.replica.Level); item.isHealthy(now) {
			readyLevels = append(readyLevels, item.replica.Level)
		}
	}
	if highest == 0 || len(readyLevels) < 2 {
		return highest
	}
	slices.Sort(readyLevels)
	return max(readyLevels[1], min(slices.Max(readyLevels), link.StageDecimateLow.GetStart()),
		min(highest, link.StageStopBackfill.GetStart()/2))
}
