package spool

// liveTimeMarginMs is what a progress record adds to the newest live timestamp, for the frames that are sent
// before the next record is durable. It exceeds the interval between syncs.
const liveTimeMarginMs = 2000

// liveTimes holds upper bounds of the timestamps in live frames.
type liveTimes struct {
	// limitMs is newestMs plus this start's margin, and storedLimitMs is limitMs in the last progress record.
	newestMs, limitMs, storedLimitMs int64
	// earlierEpochsMs is newestMs at the start of the epoch.
	earlierEpochsMs int64
}

// RecordLiveTime must precede the sending of a live frame whose newest row has timeMs. Shore can serve that
// as-of time and then lose it in a restore, so the spool keeps an upper bound of it across restarts.
func (s *Spool) RecordLiveTime(timeMs int64) error {
	if timeMs <= s.live.newestMs {
		return nil
	}
	s.live.newestMs, s.live.limitMs = timeMs, timeMs+liveTimeMarginMs
	if timeMs <= s.live.storedLimitMs {
		return nil
	}
	return s.writeProgress()
}

// GetNewestLiveMs returns the newest timestamp of any live frame so far, or 0. For a start that ended
// without Close, it is an upper bound.
func (s *Spool) GetNewestLiveMs() int64 { return s.live.newestMs }

// GetEarlierEpochsLiveMs returns what GetNewestLiveMs returned when the spool's epoch started.
func (s *Spool) GetEarlierEpochsLiveMs() int64 { return s.live.earlierEpochsMs }
