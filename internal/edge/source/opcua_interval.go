package source

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// minRaisedInterval is a period that is too short to cause a gap in history.
	minRaisedInterval = 250 * time.Millisecond
	// maxHighInterval is the longest interval with which a high channel is stale after 2 s.
	maxHighInterval = time.Second
)

// saveRestampPeriods keeps the assembler's periods for later sessions and runs, in which a tag whose timestamps have
// stopped would look like a constant. It ignores jitter, because each new interval restarts the device.
func (s *subscriptionState) saveRestampPeriods() {
	learned := s.writer.learned
	for index, saved := range learned.restampPeriods {
		if period := s.scans.measured.GetRestampPeriod(index); (period - saved).Abs() > saved/4 {
			learned.restampPeriods[index], s.writer.hasUnsavedAdaptations = period, true
		}
		rest := s.scans.measured.GetRest(index)
		if learned.restampPeriods[index] > 0 {
			learned.rests[index] = 0
		} else if rest > max(2*learned.rests[index], time.Second) {
			learned.rests[index], s.writer.hasUnsavedAdaptations = rest, true
		}
	}
	s.writer.flushAdaptations()
}

// adaptChannels derives each channel's interval from the channel list, the server's grant and the period of the
// tag's timestamps, so that a slow channel is neither stale nor has gaps between its samples.
func (s *subscriptionState) adaptChannels() {
	s.saveRestampPeriods()
	w := s.writer
	for index := range s.items {
		channel := &w.channels[index]
		interval := max(w.listed[index].Interval, s.items[index].grantedInterval)
		if period := w.learned.restampPeriods[index]; period > max(interval*3/2, minRaisedInterval) {
			if period = period.Round(w.scanInterval); channel.Priority == schema.High && period > maxHighInterval {
				w.warn(slowTagWarning, "a high channel can go stale between its timestamps; if their period is "+
					"intended, set it as the channel's interval", nil,
					"channel", channel.Name, "period", period.String())
				period = maxHighInterval
			}
			interval = max(interval, period)
		}
		if interval > channel.Interval {
			w.warn(index, "the source is slower than the channel's interval, which is raised", nil,
				"channel", channel.Name, "interval", interval.String())
		}
		if interval != channel.Interval {
			channel.Interval, w.hasNewChannels = interval, true
		}
	}
}
