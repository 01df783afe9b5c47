package ledger

import (
	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/schema"
)

// These start loading what AddFrame needs for a live frame. Each follows a pointer in what the previous one has loaded.

// PrefetchRuns loads the list of runs.
func (l *Ledger) PrefetchRuns() { prefetch.LoadSlice(l.runs) }

// PrefetchTip loads the last run.
func (l *Ledger) PrefetchTip() { prefetch.Load(l.getTip()) }

// PrefetchLane loads the sets of the last run's lane with priority.
func (l *Ledger) PrefetchLane(priority schema.Priority) {
	if tip := l.getTip(); tip != nil {
		prefetch.LoadSlice(tip.lanes[priority].saved)
		prefetch.LoadSlice(tip.statedRows)
		for other := range tip.lanes {
			missing := tip.lanes[other].missing
			prefetch.LoadSlice(missing[:min(len(missing), 2)])
		}
	}
}

// PrefetchLimits loads the limits of that lane's last missing range.
func (l *Ledger) PrefetchLimits(priority schema.Priority) {
	if tip := l.getTip(); tip != nil && len(tip.lanes[priority].missing) > 0 {
		missing := tip.lanes[priority].missing
		prefetch.LoadSlice(missing[len(missing)-1].limits)
	}
}
