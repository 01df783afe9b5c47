package spool

import (
	"twinsync.example/twinsync/internal/schema"
)

// StoredSample is an accepted sample of one channel.
type StoredSample struct {
	TimeMs int64
	schema.QualifiedValue
}

// ReadLastSamples returns the accepted samples of channels in the last maxNewestTimesBytes of rows under the present
// channel list. The result is indexed by channel, and ascends in time. It omits provisional rows.
func (s *Spool) ReadLastSamples(channels []int) [][]StoredSample {
	files, width := s.log.files, len(s.Schema().Channels)
	first := len(files)
	for readBytes := int64(0); first > 0 && readBytes < maxNewestTimesBytes; first-- {
		if previous := files[first-1].schema; previous == nil || previous.Hash != s.Schema().Hash {
			break
		}
		readBytes += max(files[first-1].size, readChunkSize)
	}
	samples, isSelected := make([][]StoredSample, width), make([]bool, width)
	for _, channel := range channels {
		isSelected[channel] = true
	}
	for _, source := range files[first:] {
		rows := s.log.newScanner(source)
		for row, err := rows.readRow(); err == nil; row, err = rows.readRow() {
			// The record's checksum is valid.
			_ = row.decodeSamples(width, func(channel int, quality schema.Quality, value schema.Value) {
				if !isSelected[channel] || quality == schema.Absent || row.provisional || row.isRefused(channel) {
					return
				}
				list := samples[channel]
				if len(list) > 0 && list[len(list)-1].TimeMs >= row.timeMs { // Another run has gone back in time.
					list = list[:0]
				}
				sample := schema.QualifiedValue{Quality: quality, Value: value}
				samples[channel] = append(list, StoredSample{row.timeMs, sample})
			})
		}
	}
	return samples
}
