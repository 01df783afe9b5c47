package session

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// earlierScope describes the latest samples of a lane whose run has ended before they were live.
type earlierScope struct {
	scope     uint32
	runNumber uint64
	// end follows their spool indexes. It is 0 if there are none.
	end uint64
}

// resumeEarlierScope sends those samples in a live segment of their own scope, and reports whether the lane has to wait
// until it is saved.
func (s *Sender) resumeEarlierScope(now time.Duration, l *lane) bool {
	if s.adoptEarlierSamples(now, l); l.earlier.end == 0 {
		return false
	}
	var channels []int
	for channel, sample := range l.latest {
		if sample.quality != schema.Absent && l.sentEnd <= sample.index && sample.index < l.earlier.end &&
			s.mayResumeWith(sample.timeMs) {
			channels = append(channels, channel)
		}
	}
	if len(channels) > 0 {
		s.bufferResumedSamples(now, l, channels, l.earlier.end)
		s.flush(now, l, wholeBuffer)
	}
	if l.live != nil && len(l.live.unsaved) > 0 {
		return true
	}
	s.abandonLive(l)
	l.discardSamplesBefore(l.earlier.end)
	return s.resumeEarlierScope(now, l)
}

// discardSamplesBefore keeps only the times of the latest samples below the spool index end. Sent live in a later
// scope, each would be a second reading beside its backfilled copy.
func (l *lane) discardSamplesBefore(end uint64) {
	l.earlier = earlierScope{}
	for channel, sample := range l.latest {
		if sample.index < end {
			l.latest[channel] = sample.withoutValue()
		}
	}
}
