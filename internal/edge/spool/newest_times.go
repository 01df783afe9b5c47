package spool

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// maxNewestTimesBytes limits what ReadNewestTimes reads, because a write waits for it.
const maxNewestTimesBytes = 4 * maxFileSize

// ReadNewestTimes returns each channel's newest accepted timestamp up to limitMs in the last rows below endIndex, or 0.
func (s *Spool) ReadNewestTimes(endIndex uint64, limitMs int64) []int64 {
	timesMs, readBytes := make([]int64, len(s.schema.Channels)), int64(0)
	for _, source := range slices.Backward(s.files) {
		if readBytes >= maxNewestTimesBytes || !slices.Contains(timesMs, 0) {
			break
		}
		if source.schema == nil || source.rows.Start >= endIndex {
			continue
		}
		readBytes += max(source.size, readChunkSize)
		fileTimesMs, rows := make([]int64, len(source.schema.Channels)), scanner{directory: s.directory, file: source}
		for row, err := rows.readRow(); err == nil; row, err = rows.readRow() {
			if row.provisional || row.timeMs > limitMs {
				continue
			}
			// The record's checksum is valid.
			_ = row.decodeSamples(len(fileTimesMs), func(channel int, quality schema.Quality, _ schema.Value) {
				if quality != schema.Absent && !row.isRefused(channel) {
					fileTimesMs[channel] = max(fileTimesMs[channel], row.timeMs)
				}
			})
		}
		for index, timeMs := range fileTimesMs {
			if channel, isListed := s.schema.FindChannel(source.schema.Channels[index].Name); isListed {
				timesMs[channel] = max(timesMs[channel], timeMs)
			}
		}
	}
	return timesMs
}
