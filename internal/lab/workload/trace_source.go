package workload

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// pageSize is the approximate size of a source's read buffer.
	pageSize = 16 << 10
	// maxGainDeviation is the largest relative difference between a copy's values and its file's.
	maxGainDeviation = 0.1
)

// traceSource plays one recording. A step counts rows from the recording's start, through every
// reversal of a looping trace.
type traceSource struct {
	trace     *trace
	recording *recording
	gain      float64
	endMs     int64
	// step is played next. shiftMs moves the source's first step to the time of the file's first row.
	step, shiftMs int64
	// page holds the rows from pageStart on.
	page      []byte
	pageStart int64
}

func (t *trace) newSource(deviceIndex, deviceCount int, endMs int64) (Source, error) {
	fileCount := len(t.Recordings)
	s := &traceSource{trace: t, recording: &t.Recordings[deviceIndex%fileCount], gain: 1, endMs: endMs}
	// Copies start at evenly spaced rows and have distinct gains. Copy 0 is the file itself.
	copyIndex, copyCount := int64(deviceIndex/fileCount), int64((deviceCount+fileCount-1)/fileCount)
	if copyIndex > 0 {
		s.step = copyIndex * max(s.recording.RowCount, copyCount) / copyCount
		_, fraction := math.Modf(float64(copyIndex) * math.Phi)
		s.gain += maxGainDeviation * (2*fraction - 1)
	}
	_, timeMs, err := s.readStep(s.step)
	s.shiftMs = s.recording.FirstMs - t.OriginMs - timeMs
	return s, err
}

func (s *traceSource) Next(row *schema.RowTable) error {
	cells, timeMs, err := s.readStep(s.step)
	if err != nil {
		return err
	}
	if timeMs >= s.endMs {
		return io.EOF
	}
	s.step++
	row.Reset(len(s.recording.Channels))
	qualities, values := row.AppendRow(timeMs)
	for index := range s.recording.Channels {
		cell, channel := cells[index*cellSize:], &s.recording.Channels[index]
		if cell[0] == noDataTag {
			qualities[index] = schema.NoData
		}
		if cell[0] == 0 || cell[0] == noDataTag {
			continue
		}
		number := table.Number{
			Kind: schema.Kind(cell[0] - 1), Value: schema.Value(binary.LittleEndian.Uint64(cell[1:])),
		}
		if channel.Bound > 0 {
			number = table.Number{Kind: schema.Float, Value: schema.FloatValue(number.Float() * s.gain)}
		}
		if qualities[index], values[index], err = number.ConvertTo(channel.Kind); err != nil {
			return err
		}
	}
	return nil
}

// SkipTo searches with doubling strides, and then with halving ones.
func (s *traceSource) SkipTo(timeMs int64) error {
	timeMs = min(timeMs, s.endMs)
	for stride, growing := int64(1), true; stride > 0; {
		_, stepMs, err := s.readStep(s.step + stride - 1)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		isEarlier := err == nil && stepMs < timeMs
		if isEarlier {
			s.step += stride
		}
		growing = growing && isEarlier
		if growing {
			stride *= 2
		} else {
			stride /= 2
		}
	}
	return nil
}

// readStep returns the cells and the time of step, or io.EOF past the end of a trace that does not loop.
func (s *traceSource) readStep(step int64) ([]byte, int64, error) {
	r := s.recording
	if step >= r.RowCount && !s.trace.loops {
		return nil, 0, io.EOF
	}
	if r.RowCount == 1 {
		cells, _, err := s.readRow(0)
		return cells, s.shiftMs + step*r.getRowIntervalMs(), err
	}
	pass, index := step/(r.RowCount-1), step%(r.RowCount-1)
	passStartMs := s.shiftMs + pass*(r.LastMs-r.FirstMs)
	if pass%2 == 0 {
		cells, timeMs, err := s.readRow(index)
		return cells, passStartMs + timeMs - r.FirstMs, err
	}
	cells, timeMs, err := s.readRow(r.RowCount - 1 - index)
	return cells, passStartMs + r.LastMs - timeMs, err
}

func (s *traceSource) readRow(index int64) ([]byte, int64, error) {
	rowSize := s.recording.getRowSize()
	pageRowCount := max(1, pageSize/rowSize)
	if start := index - index%pageRowCount; len(s.page) == 0 || start != s.pageStart {
		size := int(min(pageRowCount, s.recording.RowCount-start) * rowSize)
		s.page, s.pageStart = slices.Grow(s.page[:0], size)[:size], start
		if _, err := s.trace.file.ReadAt(s.page, s.recording.Offset+start*rowSize); err != nil {
			s.page = nil
			// The cause is not wrapped, because a truncated file must not look like the end of the trace.
			return nil, 0, fmt.Errorf("read the binary copy of device file %s: %s", s.recording.Name, err.Error())
		}
	}
	row := s.page[(index-s.pageStart)*rowSize:]
	return row[timeSize:], int64(binary.LittleEndian.Uint64(row)), nil
}
