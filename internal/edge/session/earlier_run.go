package session

import (
	"cmp"

	"twinsync.example/twinsync/internal/schema"
)

// earlierRuns describes what the device has sent live before this start.
type earlierRuns struct {
	// liveMs is an upper bound of their live timestamps. timesMs holds each channel's newest one, once it is needed.
	liveMs  int64
	timesMs []int64
	// writtenMs is the same without that bound.
	writtenMs []int64
}

// precedesEarlierRun reports whether shore will refuse a sample of s.row, because an earlier run has a later one.
func (s *Sender) precedesEarlierRun() bool {
	earlier := &s.earlierRuns
	if s.row.TimeMs > earlier.liveMs {
		return false
	}
	if earlier.timesMs == nil {
		earlier.timesMs = s.spool.ReadNewestTimes(s.firstIndex, earlier.liveMs)
	}
	for channel, quality := range s.row.Qualities {
		if quality != schema.Absent && s.row.TimeMs <= earlier.timesMs[channel] {
			return true
		}
	}
	return false
}

// GetNewestTimeMs returns the channel's newest accepted timestamp of any run, or 0 if that is unknown.
func (s *Sender) GetNewestTimeMs(channel int) int64 {
	if s.earlierRuns.writtenMs == nil {
		s.earlierRuns.writtenMs = s.spool.ReadNewestTimes(s.firstIndex, MaxTimeMs)
	}
	return cmp.Or(s.getLatest(channel).timeMs, s.earlierRuns.writtenMs[channel])
}
