package workload

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// traceConverter validates device files and writes their rows in binary.
type traceConverter struct {
	channelRows []table.ChannelRow
	// misfits[c][kind] is the error for the first cell of channel c that kind cannot hold exactly.
	misfits [][schema.Uint + 1]error
	output  *bufio.Writer
	offset  int64
}

// traceColumn is one channel of the file that is being converted.
type traceColumn struct {
	columnIndex, channelIndex int
	intervals                 intervalEstimator
}

func newTraceConverter(channelRows []table.ChannelRow, output *bufio.Writer) *traceConverter {
	return &traceConverter{channelRows: channelRows, misfits: make([][schema.Uint + 1]error, len(channelRows)), output: output}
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
	for index, row := range c.channelRows {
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

func (c *traceConverter) convertFile(input io.Reader, path string) (recording, error) {
	reader, err := table.NewReader(table.NewLineReader(input), path, 2, table.TimeColumnNames...)
	if err != nil {
		return recording{}, err
	}
	reader.AllowShortRows = true
	timeColumn := reader.FindColumn(table.TimeColumnNames...)
	columns, err := c.matchColumns(reader, timeColumn)
	if err != nil {
		return recording{}, err
	}
	result := recording{Offset: c.offset}
	for ; ; result.RowCount++ {
		if err := reader.ReadRow(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return result, err
		}
		timeMs, err := reader.ParseTime(timeColumn, time.UTC)
		switch {
		case err != nil:
			return result, err
		case result.RowCount == 0:
			result.FirstMs = timeMs
		case timeMs <= result.LastMs:
			return result, reader.NewError(timeColumn, fmt.Errorf("%q is not at least 1 ms later than the previous row's time", reader.GetText(timeColumn)))
		}
		result.LastMs = timeMs
		if err := c.convertRow(reader, timeMs, columns); err != nil {
			return result, err
		}
	}
	if result.RowCount == 0 {
		return result, fmt.Errorf("%s: the file has no rows below its header", path)
	}
	for index := range columns {
		channel := c.channelRows[columns[index].channelIndex].Channel
		if channel.Interval == 0 {
			channel.Interval = columns[index].intervals.estimateInterval()
		}
		result.Channels = append(result.Channels, channel)
	}
	return result, nil
}

// matchColumns returns the file's channels in the order of the channel list. It ignores a column
// without a name, such as the row numbers that pandas and R write.
func (c *traceConverter) matchColumns(reader *table.Reader, timeColumn int) ([]traceColumn, error) {
	var columns []traceColumn
	isMatched := make([]bool, len(c.channelRows))
	for columnIndex, channelIndex := range table.MatchChannels(reader.Columns, table.ListNames(c.channelRows)) {
		switch {
		case columnIndex == timeColumn || reader.Columns[columnIndex] == "":
		case channelIndex < 0:
			slog.Warn("ignoring a column", "cause", reader.NewError(columnIndex, errors.New("channels.csv has no such channel")).Error())
		case isMatched[channelIndex]:
			return nil, reader.NewError(columnIndex, errors.New("the header has this channel twice"))
		default:
			isMatched[channelIndex] = true
			columns = append(columns, traceColumn{columnIndex: columnIndex, channelIndex: channelIndex})
		}
	}
	if len(columns) == 0 {
		return nil, reader.NewError(-1, errors.New("the header names no channel of channels.csv"))
	}
	slices.SortFunc(columns, func(a, b traceColumn) int { return a.channelIndex - b.channelIndex })
	return columns, nil
}

func (c *traceConverter) convertRow(reader *table.Reader, timeMs int64, columns []traceColumn) error {
	row := binary.LittleEndian.AppendUint64(c.output.AvailableBuffer(), uint64(timeMs))
	for index := range columns {
		column := &columns[index]
		if reader.GetText(column.columnIndex) == "" {
			row = append(row, make([]byte, cellSize)...)
			continue
		}
		number, err := reader.ParseNumber(column.columnIndex)
		if err != nil {
			return err
		}
		if c.channelRows[column.channelIndex].Bound == 0 {
			c.recordMisfits(reader, column, number)
		}
		column.intervals.addSample(timeMs)
		row = binary.LittleEndian.AppendUint64(append(row, 1+byte(number.Kind)), uint64(number.Value))
	}
	c.offset += int64(len(row))
	_, err := c.output.Write(row)
	return err
}

func (c *traceConverter) recordMisfits(reader *table.Reader, column *traceColumn, number table.Number) {
	misfits := &c.misfits[column.channelIndex]
	for kind := range misfits {
		if misfits[kind] != nil {
			continue
		}
		_, _, err := number.ConvertTo(schema.Kind(kind), 0)
		misfits[kind] = reader.NewError(column.columnIndex, err)
	}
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
		if remaining -= group.count; remaining <= 0 {
			return time.Duration(min(group.longestMs, maxSeconds*1000)) * time.Millisecond
		}
	}
	return 0
}
