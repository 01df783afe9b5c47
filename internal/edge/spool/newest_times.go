package spool

import (
	"cmp"
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// maxNewestTimesBytes limits what scanRows reads, because a write waits for it.
	maxNewestTimesBytes = 4 * maxFileSize
	// newestTimesName is the file that covers the rows before those.
	newestTimesName = "newest.times"
)

// newestTimes holds the newest accepted timestamp of each channel.
type newestTimes struct {
	log *rowLog
	// earlierMs maps a channel's name to that of earlier starts. It is nil until it is needed.
	earlierMs map[string]int64
	// recentMs holds those since Open, or 0, in the order of schema.
	schema   *schema.Schema
	recentMs []int64
}

func (n *newestTimes) setSchema(rowSchema *schema.Schema) {
	timesMs := make([]int64, len(rowSchema.Channels))
	for former, timeMs := range n.recentMs {
		if channel, isListed := rowSchema.FindChannel(n.schema.Channels[former].Name); isListed {
			timesMs[channel] = timeMs
		}
	}
	n.schema, n.recentMs = rowSchema, timesMs
}

// ReadNewestTimes returns each channel's newest accepted timestamp up to limitMs in the rows below endIndex, the first
// of this start, or 0.
func (s *Spool) ReadNewestTimes(endIndex uint64, limitMs int64) []int64 {
	return s.newest.read(endIndex, limitMs)
}

func (n *newestTimes) read(endIndex uint64, limitMs int64) []int64 {
	timesMs, storedMs := n.scanRows(endIndex, limitMs), n.earlierMs
	if storedMs == nil {
		storedMs = n.readFile()
	}
	for index, channel := range n.schema.Channels {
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
			n.recentMs[channel] = row.TimeMs
		}
	}
}

// readFile returns an empty map if the file is missing or damaged.
func (n *newestTimes) readFile() map[string]int64 {
	timesMs := map[string]int64{}
	records := scanner{directory: n.log.directory, file: &file{name: newestTimesName, size: maxHeaderSize}}
	if kind, body, err := records.readRecord(); err == nil && kind == kindNewestTimes {
		for reader := wire.NewReader(body); reader.Len() > 0 && reader.Err() == nil; {
			name := string(reader.ReadBytes())
			timesMs[name] = reader.ReadVarint()
		}
	}
	return timesMs
}

// store follows the start of a log file, and takes the arguments of read. It syncs nothing and reports no error,
// because a missing time costs only a warning.
func (n *newestTimes) store(firstIndex uint64, limitMs int64) {
	if n.log.sizeBytes < maxFileSize {
		return
	}
	if n.earlierMs == nil {
		n.earlierMs = n.readFile()
		for index, timeMs := range n.read(firstIndex, limitMs) {
			n.earlierMs[n.schema.Channels[index].Name] = timeMs
		}
	}
	record := beginRecord(nil, kindNewestTimes)
	for index, channel := range n.schema.Channels {
		timeMs := cmp.Or(n.recentMs[index], n.earlierMs[channel.Name])
		record = binary.AppendVarint(wire.AppendString(record, channel.Name), timeMs)
	}
	if writer, err := n.log.directory.Create(newestTimesName); err == nil {
		_, _ = writer.Write(finishRecord(record, 0))
		_ = writer.Close()
	}
}

// scanRows is read for the last rows alone.
func (n *newestTimes) scanRows(endIndex uint64, limitMs int64) []int64 {
	timesMs, readBytes := make([]int64, len(n.schema.Channels)), int64(0)
	for _, source := range slices.Backward(n.log.files) {
		if readBytes >= maxNewestTimesBytes || !slices.Contains(timesMs, 0) {
			break
		}
		if source.schema == nil || source.rows.Start >= endIndex {
			continue
		}
		readBytes += max(source.size, readChunkSize)
		fileTimesMs, rows := make([]int64, len(source.schema.Channels)), n.log.newScanner(source)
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
			if channel, isListed := n.schema.FindChannel(source.schema.Channels[index].Name); isListed {
				timesMs[channel] = max(timesMs[channel], timeMs)
			}
		}
	}
	return timesMs
}
