package spool

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
)

// maxLatestSearchBytes limits what a search for samples reads, because a start waits for it.
const maxLatestSearchBytes = 32 << 20

// eraRows states that the Row.LeadMs of the rows from startIndex on refer to the cluster time of era.
type eraRows struct {
	era        clock.Era
	startIndex uint64
}

// SetEra must precede the first row whose LeadMs refers to era.
func (s *Spool) SetEra(era clock.Era) error {
	if era == s.leads.era {
		return nil
	}
	s.leads = eraRows{era, s.log.endIndex}
	return s.writeProgress()
}

// LatestSample is the last accepted sample of a channel.
type LatestSample struct {
	schema.QualifiedValue
	// Channel is an index into the spool's schema.
	Channel int
	// LeadMs is that of its row, in Era.
	TimeMs, LeadMs int64
	Era            clock.Era
	// RefusedIndex is that of the first later row with a refused sample of the channel, or 0.
	Index, RefusedIndex uint64
	RunNumber           uint64
	Scope               uint32
	isProvisional       bool
}

// ListLatestSamples returns, by ascending Index, the last accepted samples that are pending and of a known age. It
// omits those of a lane that has changed since, and can omit those that were stale by the last row.
func (s *Spool) ListLatestSamples() (samples []LatestSample) {
	current, firstIndex := s.Schema(), max(s.GetFirstPending(), s.leads.startIndex)
	isDecided := make([]bool, len(current.Channels))
	var readBytes, newestMs int64
	for _, f := range slices.Backward(s.log.files) {
		if f.rows.Count() == 0 {
			continue
		}
		// Rows that a damaged header or a deletion has taken can have later samples.
		if f.rows.End <= firstIndex || f.schema == nil || readBytes >= maxLatestSearchBytes ||
			!slices.Contains(isDecided, false) {
			break
		}
		last, isIntact := s.log.readLatestSamples(f)
		minMs, lastMs, _ := getAcceptedTimes(f.extents)
		readBytes, newestMs = readBytes+f.size, cmp.Or(newestMs, lastMs)
		for index := range current.Channels {
			channel := &current.Channels[index]
			lane, former := &current.Lanes[channel.Priority], &f.schema.Lanes[channel.Priority]
			if isDecided[index] = isDecided[index] || !lane.HasSameChannels(former); isDecided[index] {
				continue
			}
			sample := last[former.Indexes[current.LaneIndexes[index]]]
			isDecided[index] = sample.Quality != schema.Absent || !isIntact ||
				newestMs-minMs > channel.StaleAfter(schema.DefaultLagLimits()).Milliseconds()
			if isIntact && sample.LeadMs > 0 && sample.Index >= firstIndex &&
				s.pending[channel.Priority].Contains(sample.Index) {
				sample.Channel, sample.Era = index, s.leads.era
				samples = append(samples, sample)
			}
		}
	}
	slices.SortStableFunc(samples, func(a, b LatestSample) int { return cmp.Compare(a.Index, b.Index) })
	return samples
}

// ListSamplesWithinInterval returns the last sample of each of channels that the last row follows by less than its
// Interval. It omits one that a refused or missing row can have superseded, or whose meaning has changed.
func (s *Spool) ListSamplesWithinInterval(channels []int) (samples []LatestSample) {
	current := s.Schema().Channels
	channels = slices.DeleteFunc(slices.Clone(channels), func(index int) bool { return current[index].Interval == 0 })
	var readBytes, newestMs int64
	for _, f := range slices.Backward(s.log.files) {
		if f.rows.Count() == 0 {
			continue
		}
		if len(channels) == 0 || readBytes >= maxLatestSearchBytes {
			break
		}
		last, isIntact := s.log.readLatestSamples(f)
		if !isIntact {
			break
		}
		minMs, lastMs, hasTimes := getAcceptedTimes(f.extents)
		readBytes, newestMs = readBytes+f.size, cmp.Or(newestMs, lastMs)
		channels = slices.DeleteFunc(channels, func(channel int) (isDecided bool) {
			former, isListed := f.schema.FindChannel(current[channel].Name)
			if !isListed || !current[channel].CanHoldValueOf(&f.schema.Channels[former]) ||
				last[former].RefusedIndex != 0 || last[former].isProvisional {
				return true
			}
			sample, oldestMs := last[former], newestMs-current[channel].Interval.Milliseconds()
			if sample.Channel = channel; sample.Quality != schema.Absent && sample.TimeMs > oldestMs {
				samples = append(samples, sample)
			}
			return sample.Quality != schema.Absent || hasTimes && minMs <= oldestMs
		})
	}
	return samples
}

// readLatestSamples returns an element per channel of f, and whether none of the rows of f is missing.
func (l *rowLog) readLatestSamples(f *file) (samples []LatestSample, isIntact bool) {
	if f.schema == nil {
		return nil, false
	}
	samples, rowCount := make([]LatestSample, len(f.schema.Channels)), uint64(0)
	for index, row := range l.readRows(f) {
		rowCount++
		for channel, quality := range row.Qualities {
			if quality == schema.Absent {
				continue
			}
			if _, isRefused := slices.BinarySearch(row.Refused, channel); isRefused || row.IsBelowFloor {
				samples[channel].RefusedIndex = cmp.Or(samples[channel].RefusedIndex, index)
			} else if row.TimeMs != samples[channel].TimeMs {
				samples[channel] = LatestSample{
					QualifiedValue: schema.QualifiedValue{Quality: quality, Value: row.Values[channel]},
					TimeMs:         row.TimeMs, LeadMs: row.LeadMs,
					Index: index, RunNumber: f.run.Number, Scope: f.scope, isProvisional: row.Provisional,
				}
			}
		}
	}
	return samples, rowCount == f.rows.Count()
}
