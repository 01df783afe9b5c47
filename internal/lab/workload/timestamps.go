package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// timestampKind says how a simulated source stamps the samples of one tick.
type timestampKind string

const (
	// With offsetTimestamps each channel has its own fixed offset of 10 to 50 ms, as the tags of an
	// OPC UA server do, and each scan as a whole is up to 3 ms late.
	offsetTimestamps timestampKind = "offsets"
	// With randomTimestamps each sample has an independent time within its tick.
	randomTimestamps timestampKind = "random"
)

// stampedSource gives the samples of a turbine their own times. Their values do not change.
type stampedSource struct {
	*turbineSource
	tick schema.RowTable
	// pending holds the rest of tick's samples, by ascending time.
	pending, samples []stampedSample
}

type stampedSample struct {
	timeMs  int64
	channel int
}

func (s *stampedSource) loadTick() error {
	if err := s.turbineSource.Next(&s.tick); err != nil {
		return err
	}
	startMs := s.tick.Times[0]
	fixed, random := rand.NewPCG(s.noiseSeed, 0), rand.NewPCG(s.noiseSeed, mixSeed(1, uint64(startMs)))
	jitterMs := random.Uint64() % 4
	s.samples = s.samples[:0]
	for channel := range s.tick.Width {
		var offsetMs uint64
		switch s.farm.timestamps {
		case offsetTimestamps:
			offsetMs = 10 + fixed.Uint64()%41 + jitterMs
		case randomTimestamps:
			offsetMs = random.Uint64() % tickMs
		}
		s.samples = append(s.samples, stampedSample{min(startMs+int64(offsetMs), s.endMs-1), channel})
	}
	slices.SortFunc(s.samples, func(a, b stampedSample) int { return cmp.Compare(a.timeMs, b.timeMs) })
	s.pending = s.samples
	return nil
}

func (s *stampedSource) Next(row *schema.RowTable) error {
	if len(s.pending) == 0 {
		if err := s.loadTick(); err != nil {
			return err
		}
	}
	row.Reset(s.tick.Width)
	qualities, values := row.AppendRow(s.pending[0].timeMs)
	for ; len(s.pending) > 0 && s.pending[0].timeMs == row.Times[0]; s.pending = s.pending[1:] {
		channel := s.pending[0].channel
		qualities[channel], values[channel] = s.tick.Qualities[channel], s.tick.Values[channel]
	}
	return nil
}

func (s *stampedSource) SkipTo(timeMs int64) error {
	if err := s.turbineSource.SkipTo(timeMs - timeMs%tickMs); err != nil {
		return err
	}
	if s.timeMs < min(timeMs, s.endMs) {
		if err := s.loadTick(); err != nil {
			return err
		}
	}
	for len(s.pending) > 0 && s.pending[0].timeMs < timeMs {
		s.pending = s.pending[1:]
	}
	return nil
}
