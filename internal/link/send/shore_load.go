package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// loadLevelLifetime outlasts the interval between the probes of a path without traffic.
const loadLevelLifetime = 10 * time.Second

// One replica's shortage can last for ever, so it only slows backfill to these shares. A ready one has readers.
const minReadyBackfillShare, minUnreadyBackfillShare = 1.0 / 64, 1.0 / 6

// ShoreLoad is what the replicas ask the site to give up.
type ShoreLoad struct {
	// Level is that of the two replicas which serve the site.
	Level link.LoadLevel
	// BackfillShare is that of Level, or less for the third replica.
	BackfillShare float64
}

// GetShoreLoad combines the levels of the replicas that were heard lately.
func (s *Sender) GetShoreLoad(now time.Duration) ShoreLoad {
	var levels, readyLevels []link.LoadLevel
	load := ShoreLoad{BackfillShare: 1}
	for _, item := range s.active.paths {
		if item.progressTime == 0 || now-item.progressTime > loadLevelLifetime {
			continue
		}
		level, minShare := item.replica.Level, minUnreadyBackfillShare
		// A lost probe must not leave the site to the level of a busy replica.
		if levels = append(levels, level); item.replica.Ready && !item.isSilent(now-redialDelay) {
			readyLevels, minShare = append(readyLevels, level), minReadyBackfillShare
		}
		load.BackfillShare = min(load.BackfillShare, max(level.GetBackfillShare(), minShare))
	}
	if len(readyLevels) >= 2 {
		levels = readyLevels
	}
	if slices.Sort(levels); len(levels) > 0 {
		load.Level = levels[min(1, len(levels)-1)]
	}
	load.BackfillShare = min(load.BackfillShare, load.Level.GetBackfillShare())
	return load
}
