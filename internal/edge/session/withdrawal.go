package session

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema"
)

// CanWithdraw reports whether this run's times are final, and the channel has a sample that keeps a withdrawal from
// becoming live.
func (s *Sender) CanWithdraw(channel int) bool {
	current := s.spool.Schema()
	latest := &s.lanes[current.Channels[channel].Priority].latest[current.LaneIndexes[channel]]
	return s.timeline.mapped && latest.timeMs >= s.GetTimeMs(s.spool.GetRunStart())
}

// WithdrawEarlierSamples writes a NoData correction for each held sample of an earlier run that one of changes
// contradicts. CanWithdraw holds for their channels.
func (s *Sender) WithdrawEarlierSamples(now time.Duration, changes []spool.LateChange) (err error) {
	channelsByTime := map[int64][]int{}
	for index, timesMs := range s.spool.ListContradictedTimes(changes, s.GetTimeMs(s.spool.GetRunStart())) {
		s.AddCorrectedSamples(uint64(len(timesMs)))
		for _, timeMs := range timesMs {
			channelsByTime[timeMs] = append(channelsByTime[timeMs], changes[index].Channel)
		}
	}
	s.BeginScan()
	defer s.EndScan(now)
	for _, timeMs := range slices.Sorted(maps.Keys(channelsByTime)) {
		clear(s.row.Qualities)
		clear(s.row.Values)
		for _, channel := range channelsByTime[timeMs] {
			s.row.Qualities[channel] = schema.NoData
		}
		s.row.TimeMs, s.row.Provisional, s.row.IsCorrection = timeMs, false, true
		err = cmp.Or(err, s.acceptRow(now, false))
	}
	s.row.IsCorrection = false
	return err
}
