package workload

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// traceConverter validates device files and writes their rows in binary.
type traceConverter struct {
	format   table.Format
	channels []record.Channel
	// misfits[c][kind] is the error for the first cell of channel c that kind cannot hold exactly.
	misfits [][schema.Uint + 1]error
	output  *bufio.Writer
	offset  int64
}

// traceCell is one sample of the file that is being converted. tag is as in the binary copy.
type traceCell struct {
	timeMs int64
	value  schema.Value
	line   uint32
	tag    byte
}

func newTraceConverter(format table.Format, channels []record.Channel, output *bufio.Writer) *traceConverter {
	misfits := make([][schema.Uint + 1]error, len(channels))
	return &traceConverter{format: format, channels: channels, misfits: misfits, output: output}
}

func (c *traceConverter) convertFiles(paths []string) (traceIndex, error) {
	var index traceIndex
	pathByName := map[string]string{}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
		if err := schema.ValidateName(name); err != nil {
			return index, fmt.Errorf("%s: device %w", path, err)
		}
		if other, exists := pathByName[name]; exists {
			return index, fmt.Errorf("%s and %s name the same device", other, path)
		}
		pathByName[name] = path
		file, err := os.Open(path)
		if err != nil {
			return index, err
		}
		result, err := c.convertFile(file, path)
		if err = errors.Join(err, file.Close()); err != nil {
			return index, err
		}
		result.Name = name
		index.Recordings = append(index.Recordings, result)
	}
	return index, errors.Join(index.setOrigin(), c.setKinds(index.Recordings))
}

// setKinds gives each exact channel without a type the first of Int, Uint and Float that holds
// all of its cells in every file.
func (c *traceConverter) setKinds(recordings []recording) error {
	kindByName := map[string]schema.Kind{}
	for index, row := range c.channels {
		candidates := []schema.Kind{row.Kind}
		if !row.HasType && row.Kind == schema.Int {
			candidates = append(candidates, schema.Uint, schema.Float)
		}
		position := slices.IndexFunc(candidates, func(kind schema.Kind) bool { return c.misfits[index][kind] == nil })
		if position < 0 {
			return c.misfits[index][row.Kind]
		}
		kindByName[row.Name] = candidates[position]
	}
	for _, recording := range recordings {
		for index := range recording.Channels {
			recording.Channels[index].Kind = kindByName[recording.Channels[index].Name]
		}
	}
	return nil
}

// convertFile holds one file's samples in memory, because an export can be ordered by tag or newest first.
func (c *traceConverter) convertFile(input io.Reader, path string) (recording, error) {
	decoder, err := record.NewDecoder(record.Options{
		Format: c.format, Channels: c.channels, IsTrace: true,
		Ignore: func(description string) { slog.Warn("ignoring a part of a file", "file", path, "part", description) },
	})
	if err != nil {
		return recording{}, err
	}
	result, columns := recording{Offset: c.offset}, make([][]traceCell, len(c.channels))
	hasWarned := make([]bool, len(c.channels))
	err = record.NewStream(decoder, path, func(r record.Record) error {
		for _, sample := range r.Samples {
			result.timeKind = cmp.Or(result.timeKind, sample.Time.Kind)
			if result.timeKind != sample.Time.Kind {
				return &table.RowError{
					File: path, Line: r.Line, Err: errors.New("the file mixes dates and elapsed seconds"),
				}
			}
			if sample.Problem != nil && !hasWarned[sample.Channel] {
				hasWarned[sample.Channel] = true
				slog.Warn("a channel has sensor faults", "file", path, "line", r.Line,
					"channel", c.channels[sample.Channel].Name, "error", sample.Problem)
			}
			columns[sample.Channel] = append(columns[sample.Channel], c.convertSample(sample, path, r.Line))
		}
		return r.Err
	}).ReadAll(input, time.Time{})
	if err != nil {
		return result, AddFormatAdvice(err)
	}
	for index := range columns {
		if columns[index], err = sortCells(columns[index], path, c.channels[index].Name); err != nil {
			return result, err
		}
		if len(columns[index]) > 0 {
			channel := c.channels[index].Channel
			channel.Interval = cmp.Or(channel.Interval, estimateCellInterval(columns[index]))
			result.Channels = append(result.Channels, channel)
		}
	}
	if len(result.Channels) == 0 {
		return result, fmt.Errorf("%s: the file has no rows below its header", path)
	}
	err = c.writeRows(&result, slices.DeleteFunc(columns, func(cells []traceCell) bool { return len(cells) == 0 }))
	return result, err
}

// AddFormatAdvice tells where a trace's settings go, if err, which may be nil, asks for one.
func AddFormatAdvice(err error) error {
	if err != nil && strings.Contains(err.Error(), " set ") {
		return fmt.Errorf("%w (settings go in the trace's %s)", err, formatName)
	}
	return err
}

func (c *traceConverter) convertSample(sample record.Sample, path string, line int) traceCell {
	channel := &c.channels[sample.Channel]
	cell, reading := traceCell{timeMs: sample.Time.Ms, line: uint32(line)}, channel.Scale(sample.Reading)
	switch reading.Quality {
	case schema.NoData:
		cell.tag = noDataTag
		return cell
	case schema.SensorFault:
		reading.Number = table.NewFloat(math.NaN())
	}
	cell.tag, cell.value = 1+byte(reading.Number.Kind), reading.Number.Value
	misfits := &c.misfits[sample.Channel]
	for kind := 0; kind < len(misfits) && channel.Bound == 0; kind++ {
		if misfits[kind] != nil {
			continue
		}
		if _, _, err := reading.Number.ConvertTo(schema.Kind(kind)); err != nil {
			misfits[kind] = &table.RowError{File: path, Line: line, Field: channel.Name, Err: err}
		}
	}
	return cell
}

// sortCells orders one channel's cells by time, and removes exact repetitions.
func sortCells(cells []traceCell, path, channelName string) ([]traceCell, error) {
	slices.SortStableFunc(cells, func(a, b traceCell) int { return cmp.Compare(a.timeMs, b.timeMs) })
	cells = slices.CompactFunc(cells, func(a, b traceCell) bool {
		return a.timeMs == b.timeMs && a.tag == b.tag && a.value == b.value
	})
	for index := 1; index < len(cells); index++ {
		if cells[index].timeMs == cells[index-1].timeMs {
			return nil, fmt.Errorf("%s, lines %d and %d: the channel %q has two values for one millisecond; "+
				"if the times are local ones, set timezone in %s",
				path, cells[index-1].line, cells[index].line, channelName, formatName)
		}
	}
	return cells, nil
}

// writeRows merges the sorted columns into one row for each time.
func (c *traceConverter) writeRows(result *recording, columns [][]traceCell) error {
	for {
		timeMs := int64(math.MaxInt64)
		for _, cells := range columns {
			if len(cells) > 0 {
				timeMs = min(timeMs, cells[0].timeMs)
			}
		}
		if timeMs == math.MaxInt64 {
			return nil
		}
		row := binary.LittleEndian.AppendUint64(c.output.AvailableBuffer(), uint64(timeMs))
		for index, cells := range columns {
			var cell traceCell
			if len(cells) > 0 && cells[0].timeMs == timeMs {
				cell, columns[index] = cells[0], cells[1:]
			}
			row = binary.LittleEndian.AppendUint64(append(row, cell.tag), uint64(cell.value))
		}
		if _, err := c.output.Write(row); err != nil {
			return err
		}
		if result.RowCount == 0 {
			result.FirstMs = timeMs
		}
		result.RowCount++
		result.LastMs = timeMs
		c.offset += int64(len(row))
	}
}

func estimateCellInterval(cells []traceCell) time.Duration {
	var estimator intervalEstimator
	for _, cell := range cells {
		estimator.addSample(cell.timeMs)
	}
	return estimator.estimateInterval()
}

// intervalEstimator estimates a channel's sample interval in constant memory. It groups the gaps
// between samples by their power of two, and takes the longest gap in the median's group, which
// covers jitter but not outages.
type intervalEstimator struct {
	sampleCount, previousMs int64
	groups                  [64]struct{ count, longestMs int64 }
}

func (e *intervalEstimator) addSample(timeMs int64) {
	if e.sampleCount > 0 {
		gapMs := timeMs - e.previousMs
		group := &e.groups[bits.Len64(uint64(gapMs))]
		group.count++
		group.longestMs = max(group.longestMs, gapMs)
	}
	e.sampleCount++
	e.previousMs = timeMs
}

func (e *intervalEstimator) estimateInterval() time.Duration {
	remaining := e.sampleCount / 2
	for _, group := range e.groups {
		remaining -= group.count
		if remaining <= 0 {
			return time.Duration(min(group.longestMs, maxSeconds*1000)) * time.Millisecond
		}
	}
	return 0
}
