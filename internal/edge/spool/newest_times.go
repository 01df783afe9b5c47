package spool

import (
	"cmp"
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// maxNewestTimesBytes limits what scanNewestTimes reads, because a write waits for it.
	maxNewestTimesBytes = 4 * maxFileSize
	// newestTimesName is the file that covers the rows before those.
	newestTimesName = "newest.times"
)

// newestTimes holds the newest accepted timestamp of each channel.
type newestTimes struct {
	// earlierMs maps a channel's name to that of earlier runs. It is nil until it is needed.
	earlierMs map[string]int64
	// runMs holds those of this run in schema order, or 0.
	runMs []int64
}

// ReadNewestTimes returns each channel's newest accepted timestamp up to limitMs in the rows below endIndex, the first
// of this run, or 0.
func (s *Spool) ReadNewestTimes(endIndex uint64, limitMs int64) []int64 {
	timesMs, storedMs := s.scanNewestTimes(endIndex, limitMs), s.newest.earlierMs
	if storedMs == nil {
		storedMs = s.readNewestTimesFile()
	}
	for index, channel := range s.schema.Channels {
		if timesMs[index] == 0 && storedMs[channel.Name] <= limitMs {
			timesMs[index] = storedMs[channel.Name]
		}
	}
	return timesMs
}

func (n *newestTimes) addRow(row *Row) {
	refused := row.Refused
	for channel, quality := range row.Qualities {
		if len(refused) > 0 && refused[0] == channel {
			refused = refused[1:]
		} else if quality != schema.Absent {
			n.runMs[channel] = row.TimeMs
		}
	}
}

// readNewestTimesFile returns an empty map if the file is missing or damaged.
func (s *Spool) readNewestTimesFile() map[string]int64 {
	timesMs := map[string]int64{}
	records := scanner{directory: s.directory, file: &file{name: newestTimesName, size: maxHeaderSize}}
	if kind, body, err := records.readRecord(); err == nil && kind == kindNewestTimes {
		for reader := wire.NewReader(body); reader.Len() > 0 && reader.Err() == nil; {
			name := string(reader.ReadBytes())
			timesMs[name] = reader.ReadVarint()
		}
	}
	return timesMs
}

// storeNewestTimes follows the start of a log file. It syncs nothing and reports no error, because a missing time costs
// only a warning.
func (s *Spool) storeNewestTimes() {
	if s.sizeBytes < maxFileSize {
		return
	}
	if s.newest.earlierMs == nil {
		s.newest.earlierMs = s.readNewestTimesFile()
		for index, timeMs := range s.ReadNewestTimes(s.run.firstIndex, s.newestLiveMs) {
			s.newest.earlierMs[s.schema.Channels[index].Name] = timeMs
		}
	}
	record := beginRecord(nil, kindNewestTimes)
	for index, channel := range s.schema.Channels {
		timeMs := cmp.Or(s.newest.runMs[index], s.newest.earlierMs[channel.Name])
		record = binary.AppendVarint(wire.AppendString(record, channel.Name), timeMs)
	}
	if writer, err := s.directory.Create(newestTimesName); err == nil {
		_, _ = writer.Write(finishRecord(record, 0))
		_ = writer.Close()
	}
}

// scanNewestTimes is ReadNewestTimes for the last rows alone.
func (s *Spool) scanNewestTimes(endIndex uint64, limitMs int64) []int64 {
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
