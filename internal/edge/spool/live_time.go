package spool

// liveTimeMarginMs is what a progress record adds to the newest live timestamp, for the frames that are sent
// before the next record is durable. It exceeds the interval between syncs.
const liveTimeMarginMs = 2000

// RecordLiveTime must precede the sending of a live frame whose newest row has timeMs. Shore can serve that
// as-of time and then lose it in a restore, so the spool keeps an upper bound of it across restarts.
func (s *Spool) RecordLiveTime(timeMs int64) error {
	if timeMs <= s.newestLiveMs {
		return nil
	}
	s.newestLiveMs, s.liveLimitMs = timeMs, timeMs+liveTimeMarginMs
	if timeMs <= s.storedLiveLimitMs {
		return nil
	}
	return s.writeProgress()
}

// GetNewestLiveMs returns the newest timestamp of any live frame so far, or 0. For a run that ended
// without Close, it is an upper bound.
func (s *Spool) GetNewestLiveMs() int64 { return s.newestLiveMs }

// GetEarlierEpochsLiveMs returns what GetNewestLiveMs returned when the spool's epoch started.
func (s *Spool) GetEarlierEpochsLiveMs() int64 { return s.earlierEpochsLiveMs }
