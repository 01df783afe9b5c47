package twin

import "sync/atomic"

// Costs are in readings, of which a replay applies one in about 0.5 µs. See journal/decisions/slow-streams.md.
const (
	entryCost = 100
	// A snapshot is worthwhile once a replay would cost replayCostPerStream for each stream. One of fewer than
	// minStreamCount streams takes under 1 MB, and always is.
	replayCostPerStream, minStreamCount = 50, 1000
	// maxReplayMs keeps the uptime that a replay covers far below deletionDelayMs.
	maxReplayMs = 5 * 60_000
)

// replayMeter estimates the work of applying the entries since the last snapshot again. It is no part of the state.
type replayMeter struct {
	// readingCount and uptimeMs are those of the state at that snapshot.
	readingCount uint64
	uptimeMs     int64
	entryCount   uint64
	isWorthwhile atomic.Bool
}

// IsSnapshotWorthwhile reports whether a replay since the last Snapshot or Restore has become expensive or long, for
// the size of the state. It never blocks.
func (s *Site) IsSnapshotWorthwhile() bool { return s.replay.isWorthwhile.Load() }

func (s *state) countReadings() uint64 { return s.counters.Readings + s.counters.BackfillReadings }

func (m *replayMeter) reset(current *state) {
	m.readingCount, m.uptimeMs, m.entryCount = current.countReadings(), current.uptimeMs, 0
	m.isWorthwhile.Store(false)
}

// addEntry follows each entry. It visits the devices only if isSweep.
func (m *replayMeter) addEntry(current *state, isSweep bool) {
	if m.entryCount++; !isSweep {
		return
	}
	streamCount := 0
	for _, device := range current.devices {
		if device.info != nil {
			streamCount += len(device.info.Schema.Channels)
		}
	}
	cost := current.countReadings() - m.readingCount + entryCost*m.entryCount
	m.isWorthwhile.Store(streamCount < minStreamCount || cost >= uint64(replayCostPerStream*streamCount) ||
		current.uptimeMs-m.uptimeMs >= maxReplayMs)
}
