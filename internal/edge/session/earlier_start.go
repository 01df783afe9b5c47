package session

import (
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema"
)

// loadEarlierSamples gives each lane the samples that earlier starts have written last, and may not have sent live.
func (s *Sender) loadEarlierSamples() {
	// The epoch of the first directive can have served later samples, of which only another copy of the disk knows.
	if s.spool.GetEpoch() == 0 {
		return
	}
	for _, sample := range s.spool.ListLatestSamples() {
		l := &s.lanes[s.spool.Schema().Channels[sample.Channel].Priority]
		sample.Channel = s.spool.Schema().LaneIndexes[sample.Channel]
		l.earlierSamples = append(l.earlierSamples, sample)
	}
}

// adoptEarlierSamples makes those of the oldest run among l.earlierSamples the lane's earlier scope. Each run costs
// the lane a round trip, so it takes only fresh samples of channels that have none of this start.
func (s *Sender) adoptEarlierSamples(now time.Duration, l *lane) {
	for len(l.earlierSamples) > 0 && (l.earlier.end == 0 || l.earlier.runNumber == l.earlierSamples[0].RunNumber) {
		sample := &l.earlierSamples[0]
		l.earlierSamples = l.earlierSamples[1:]
		age := s.getMaxAge(now, sample)
		if l.latest[sample.Channel].timeMs != 0 || sample.Era != s.timeline.era || sample.Index < l.sentEnd ||
			age >= l.Channels[sample.Channel].StaleAfter(schema.DefaultLagLimits()) ||
			sample.TimeMs <= s.getAsOfFloorMs() {
			continue
		}
		l.latest[sample.Channel] = latestSample{
			timeMs: sample.TimeMs, value: sample.Value, quality: sample.Quality, leadMs: sample.LeadMs,
			index: sample.Index, refusedIndex: sample.RefusedIndex, writtenAt: now - age, isCallerTime: true,
			validity: l.latest[sample.Channel].validity,
		}
		l.earlier = earlierScope{scope: sample.Scope, runNumber: sample.RunNumber, end: sample.Index + 1}
	}
}

func (s *Sender) getMaxAge(now time.Duration, sample *spool.LatestSample) time.Duration {
	ageMs := s.timeline.cluster.Extrapolate(now).Upper.Milliseconds() - (sample.TimeMs - sample.LeadMs)
	return time.Duration(min(max(ageMs, 0), maxDisputeMs)) * time.Millisecond
}
