package spool

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// maxHeldScanBytes limits what ListContradictedTimes reads, because a write waits for it. It holds a million numbers.
const maxHeldScanBytes = 8 * maxFileSize

// LateChange states that a channel has had Value, of Kind, since TimeMs.
type LateChange struct {
	Channel int
	TimeMs  int64
	Kind    schema.Kind
	Value   schema.Value
}

type storedSample struct {
	timeMs int64
	kind   schema.Kind
	schema.QualifiedValue
	isCorrection bool
}

// heldSearch follows the samples of one channel backward to a LateChange.
type heldSearch struct {
	LateChange
	// timesMs holds the samples of held, the only number since TimeMs.
	timesMs     []int64
	held        storedSample
	corrections map[int64]storedSample
	// isContradicted means that held also precedes TimeMs, so the change is later than the one that set it.
	isDone, isContradicted bool
	// samples is the result of readSamples.
	samples []storedSample
}

// addEarlierSample takes the samples in reverse order. Those from endMs on come from another clock.
func (h *heldSearch) addEarlierSample(sample storedSample, endMs int64) {
	correction, isCorrected := h.corrections[sample.timeMs]
	if sample.isCorrection && !isCorrected {
		h.corrections[sample.timeMs] = sample
	}
	if sample.isCorrection || h.isDone {
		return
	}
	if isCorrected {
		sample = correction
	}
	switch {
	case sample.Quality != schema.Good:
		h.isDone = sample.timeMs < h.TimeMs && len(h.timesMs) == 0
	case sample.timeMs >= endMs, isSameNumber(sample.Value, sample.kind, h.Value, h.Kind),
		len(h.timesMs) > 0 && !isSameNumber(sample.Value, sample.kind, h.held.Value, h.held.kind):
		h.isDone = true
	case sample.timeMs < h.TimeMs:
		h.isDone, h.isContradicted = true, len(h.timesMs) > 0
	default:
		h.held, h.timesMs = sample, append(h.timesMs, sample.timeMs)
	}
}

// GetRunStart returns the monotonic time of Open.
func (s *Spool) GetRunStart() time.Duration { return s.run.startUptime - s.uptimeOffset }

// ListContradictedTimes returns, for each change, the times at which earlier runs, which ended before endMs, have
// repeated the channel's previous number after it. It leaves out the times at which this run has a sample too, and
// returns none unless it has read back to the change.
func (s *Spool) ListContradictedTimes(changes []LateChange, endMs int64) [][]int64 {
	searches, readBytes := make([]*heldSearch, len(changes)), int64(0)
	for index, change := range changes {
		searches[index] = &heldSearch{LateChange: change, corrections: map[int64]storedSample{}}
	}
	readFile := func(source *file) []*heldSearch {
		open := slices.DeleteFunc(slices.Clone(searches), func(h *heldSearch) bool { return h.isDone })
		if len(open) == 0 || readBytes >= maxHeldScanBytes || source.schema == nil {
			return nil
		}
		readBytes += max(source.size, readChunkSize)
		s.readSamples(source, open)
		return open
	}
	first := slices.IndexFunc(s.files, func(f *file) bool { return f.rows.Start >= s.run.firstIndex })
	for index, open := first-1, searches; index >= 0 && open != nil; index-- {
		open = readFile(s.files[index])
		for _, h := range open {
			for _, sample := range slices.Backward(h.samples) {
				h.addEarlierSample(sample, endMs)
			}
		}
	}
	for _, h := range searches {
		h.isDone = !h.isContradicted
	}
	readBytes = 0
	for index, open := max(first, 0), searches; index < len(s.files) && open != nil; index++ {
		open = readFile(s.files[index])
		for _, h := range open {
			isWritten := map[int64]bool{}
			for _, sample := range h.samples {
				isWritten[sample.timeMs], h.isDone = true, h.isDone || sample.timeMs >= endMs
			}
			h.timesMs = slices.DeleteFunc(h.timesMs, func(timeMs int64) bool { return isWritten[timeMs] })
		}
	}
	timesMs := make([][]int64, len(changes))
	for index, h := range searches {
		if h.isContradicted && h.isDone {
			timesMs[index] = h.timesMs
		}
	}
	return timesMs
}

// readSamples gives each of searches the corrections of its channel in source, and the samples that one can replace.
func (s *Spool) readSamples(source *file, searches []*heldSearch) {
	searchesByChannel := make([][]*heldSearch, len(source.schema.Channels))
	for _, h := range searches {
		h.samples = h.samples[:0]
		if channel, isListed := source.schema.FindChannel(s.schema.Channels[h.Channel].Name); isListed {
			searchesByChannel[channel] = append(searchesByChannel[channel], h)
		}
	}
	rows := scanner{directory: s.directory, file: source}
	for row, err := rows.readRow(); err == nil; row, err = rows.readRow() {
		timeMs, isEstimate := s.resolveRowTime(&row)
		// The record's checksum is valid.
		_ = row.decodeSamples(len(searchesByChannel), func(channel int, quality schema.Quality, value schema.Value) {
			if quality == schema.Absent || isEstimate || row.isRefused(channel) && !row.isCorrection {
				return
			}
			for _, h := range searchesByChannel[channel] {
				h.samples = append(h.samples, storedSample{
					timeMs: timeMs, kind: source.schema.Channels[channel].Kind, isCorrection: row.isRefused(channel),
					QualifiedValue: schema.QualifiedValue{Quality: quality, Value: value},
				})
			}
		})
	}
}
